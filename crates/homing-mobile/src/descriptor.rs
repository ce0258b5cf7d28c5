//! A stream behind a descriptor, for clients that can use nothing else.
//!
//! It is a TCP connection on loopback, since a Unix socket has no way to report a reset.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, copy_buf, sink};
use tokio::sync::SetOnce;

const RELAY_BYTES: usize = 64 << 10;
/// How long the bytes that came before a failure get to cross loopback.
const LAST_BYTES: Duration = Duration::from_millis(250);

/// The library's end and the application's. Closing the first resets the second.
pub(crate) fn socket_pair() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let far = TcpStream::connect(listener.local_addr()?)?;
    // Another program may have connected first.
    let near = loop {
        let (near, peer) = listener.accept()?;
        if peer == far.local_addr()? {
            break near;
        }
    };
    SockRef::from(&near).set_linger(Some(Duration::ZERO))?;
    near.set_nonblocking(true)?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    Ok((near, far))
}

pub(crate) async fn relay(
    near: TcpStream,
    recv: impl AsyncRead + Unpin,
    mut send: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut near = tokio::net::TcpStream::from_std(near)?;
    let ((from_app, mut to_app), output_end) = (near.split(), SetOnce::new());
    let output = async {
        let mut from_app = BufReader::with_capacity(RELAY_BYTES, from_app);
        if copy_buf(&mut from_app, &mut send).await.is_ok() {
            _ = send.shutdown().await;
        }
        _ = output_end.set(());
        drop(send);
        // The application may not read its answer until it has written.
        _ = copy_buf(&mut from_app, &mut sink()).await;
        std::future::pending().await
    };
    let input = async {
        let copied = copy_buf(
            &mut BufReader::with_capacity(RELAY_BYTES, recv),
            &mut to_app,
        )
        .await;
        match copied {
            Ok(_) => _ = to_app.shutdown().await,
            // The application closed in good order, and what it wrote first may still be unread.
            Err(error) if error.kind() == ErrorKind::BrokenPipe && error.get_ref().is_none() => {}
            Err(_) => return false,
        }
        // If the output has failed, so will the next write. A reset now could cut a whole answer short.
        output_end.wait().await;
        true
    };
    if tokio::select! { is_whole = input => is_whole, never = output => never } {
        return SockRef::from(&near).set_linger(None);
    }
    tokio::time::sleep(LAST_BYTES).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::Shutdown;

    use super::*;
    use crate::runtime::RUNTIME;

    #[test]
    fn the_application_reads_the_bytes_and_then_their_true_ending() {
        for ending in [Ok(6), Err(ErrorKind::ConnectionReset)] {
            let ((near, mut app), (mut service, stream)) =
                (socket_pair().unwrap(), socket_pair().unwrap());
            service.set_nonblocking(false).unwrap();
            stream.set_nonblocking(true).unwrap();
            RUNTIME.spawn(async move {
                let (recv, send) = tokio::net::TcpStream::from_std(stream)?.into_split();
                relay(near, recv, send).await
            });
            app.write_all(b"question").unwrap();
            app.shutdown(Shutdown::Write).unwrap();
            assert_eq!(io::read_to_string(&service).unwrap(), "question");
            service.write_all(b"answer").unwrap();
            if ending.is_ok() {
                SockRef::from(&service).set_linger(None).unwrap();
            }
            drop(service);
            let mut answer = Vec::new();
            assert_eq!(app.read_to_end(&mut answer).map_err(|it| it.kind()), ending);
            assert_eq!(answer, b"answer");
        }
    }
}
