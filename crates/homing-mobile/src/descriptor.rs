//! A stream behind a Unix socket, for clients that can use nothing but a descriptor.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::OwnedFd;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::UnixStream;

use crate::runtime::RUNTIME;

const RELAY_BYTES: usize = 64 << 10;

/// `socket2` turns off `SIGPIPE` on Apple's systems, where it would end the app.
pub(crate) fn socket_pair() -> io::Result<(UnixStream, Socket)> {
    let (near, far) = Socket::pair(Domain::UNIX, Type::STREAM, None)?;
    near.set_nonblocking(true)?;
    let _entered = RUNTIME.enter();
    Ok((UnixStream::from_std(OwnedFd::from(near).into())?, far))
}

/// A Unix socket has no reset, so `note_failure` hears of a cut-off input before the application reads its end.
pub(crate) async fn relay(
    mut near: UnixStream,
    recv: impl AsyncRead + Unpin,
    send: impl AsyncWrite + Unpin,
    note_failure: impl FnOnce(io::Error),
) {
    let (mut from_app, to_app) = near.split();
    let output = async {
        // The application's writes then fail, and it can still read an early answer.
        if copy(&mut from_app, send).await.is_err() {
            _ = SockRef::from(from_app.as_ref()).shutdown(Shutdown::Read);
        }
        Ok(())
    };
    let input = async {
        match copy(recv, to_app).await {
            // The application has closed, and what it wrote first may still be unread.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            copied => copied,
        }
    };
    _ = tokio::try_join!(input, output).map_err(note_failure);
}

async fn copy(from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    copy_buf(&mut BufReader::with_capacity(RELAY_BYTES, from), &mut to).await?;
    to.shutdown().await
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::mpsc;
    use std::time::Duration;

    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// The service refuses any upload, and then answers. Gives how the read ended, and what had been noted by then.
    fn read_answer(uploads: bool, is_cut: bool) -> (io::Result<usize>, Option<ErrorKind>) {
        let (recv, mut service) = RUNTIME.block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let recv = TcpStream::connect(listener.local_addr().unwrap()).await;
            (recv.unwrap(), listener.accept().await.unwrap().0)
        });
        let ((near, mut app), (send, _)) = (socket_pair().unwrap(), tokio::io::duplex(1));
        let (failures, failed) = mpsc::channel();
        RUNTIME.spawn(relay(near, recv, send, move |it| {
            failures.send(it.kind()).unwrap()
        }));
        while uploads && app.write_all(b"upload").is_ok() {}
        RUNTIME.block_on(service.write_all(b"answer")).unwrap();
        let mut answer = [0; 6];
        app.read_exact(&mut answer).unwrap();
        assert_eq!(&answer, b"answer");
        SockRef::from(&service)
            .set_linger(is_cut.then_some(Duration::ZERO))
            .unwrap();
        drop(service);
        (app.read(&mut answer), failed.try_recv().ok())
    }

    #[test]
    fn an_early_answer_arrives_and_a_failure_is_noted_before_its_end_is_read() {
        assert_eq!(read_answer(true, false).1, None);
        assert_eq!(read_answer(true, true).1, Some(ErrorKind::ConnectionReset));
        assert_eq!(read_answer(false, true).1, Some(ErrorKind::ConnectionReset));
    }

    #[test]
    #[should_panic = "a failure reads as an end"]
    fn the_read_itself_fails() {
        assert!(
            read_answer(false, true).0.is_err(),
            "a failure reads as an end"
        );
    }
}
