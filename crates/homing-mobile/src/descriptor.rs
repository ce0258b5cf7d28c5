//! A stream behind a Unix socket, for clients that can use nothing but a descriptor.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::OwnedFd;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, Interest, copy_buf};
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

/// A Unix socket has no reset, and its end would make a cut-off input look whole. So a failure goes to
/// `note_failure`, and the socket stays open until the application closes it.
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
            // Linux resets a socket whose peer closes with bytes unread.
            _ = tokio::io::copy(&mut from_app, &mut tokio::io::sink()).await;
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
    if let Err(error) = tokio::try_join!(input, output) {
        _ = SockRef::from(&near).shutdown(Shutdown::Read);
        note_failure(error);
        closed_by_peer(&near).await;
    }
}

async fn closed_by_peer(socket: &UnixStream) {
    while (socket.ready(Interest::WRITABLE).await).is_ok_and(|it| !it.is_write_closed()) {
        _ = socket.try_io(Interest::WRITABLE, || {
            Err::<(), _>(ErrorKind::WouldBlock.into())
        });
    }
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

    /// The service refuses any upload, and then answers. Gives how the next read ended, and what was noted.
    fn read_answer(uploads: bool, is_cut: bool) -> (Result<usize, ErrorKind>, Option<ErrorKind>) {
        let (recv, mut service) = RUNTIME.block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let recv = TcpStream::connect(listener.local_addr().unwrap()).await;
            (recv.unwrap(), listener.accept().await.unwrap().0)
        });
        let ((near, mut app), (send, _)) = (socket_pair().unwrap(), tokio::io::duplex(1));
        let (failures, failed) = mpsc::channel();
        let relaying = RUNTIME.spawn(relay(near, recv, send, move |it| {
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
        let failure = is_cut.then(|| failed.recv().unwrap());
        if is_cut {
            assert!(app.write_all(b"more").is_err());
            app.shutdown(Shutdown::Write).unwrap();
            app.set_read_timeout(Some(Duration::from_millis(100)))
                .unwrap();
        }
        let read = app.read(&mut answer).map_err(|it| it.kind());
        drop(app);
        RUNTIME.block_on(relaying).unwrap();
        (read, failure.or(failed.try_recv().ok()))
    }

    #[test]
    fn an_early_answer_arrives_and_only_a_whole_one_ends() {
        assert_eq!(read_answer(true, false), (Ok(0), None));
        for uploads in [true, false] {
            let cut = (Err(ErrorKind::WouldBlock), Some(ErrorKind::ConnectionReset));
            assert_eq!(read_answer(uploads, true), cut);
        }
    }
}
