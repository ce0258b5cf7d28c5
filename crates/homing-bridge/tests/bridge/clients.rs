//! What a client sends, made by hand.

use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

/// `fields` are whole lines.
pub fn request(fields: &str) -> Vec<u8> {
    format!(
        "GET /homing HTTP/1.1\r\nHost: localhost\r\nconnection: keep-alive, upgrade\r\nUpgrade: WebSocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\
         Sec-WebSocket-Protocol: homing.1\r\n{fields}\r\n"
    )
    .into()
}

pub fn frame(datagram: &[u8]) -> Vec<u8> {
    let mut frame = Frame::message(datagram.to_vec(), OpCode::Data(Data::Binary), true);
    frame.header_mut().mask = Some([1, 2, 3, datagram.len() as u8]);
    let mut bytes = Vec::new();
    frame.format(&mut bytes).unwrap();
    bytes
}
