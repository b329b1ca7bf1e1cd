//! Halves the acknowledgements of a connection that carries one message per tick in one direction.
//!
//! Linux delays acknowledgements only on a connection that it takes for interactive, and otherwise sends one whenever a read
//! drains the socket. On a small machine that packet costs as much as the message. See `journal/scale-ten.md`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Acknowledges every second message, or a single one after 40 ms.
pub struct DelayedAckStream(pub TcpStream);

impl AsyncRead for DelayedAckStream {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.0).poll_read(task, buffer))?;
        // The kernel resets the option whenever its timer has sent an acknowledgement. A failure only costs packets.
        #[cfg(target_os = "linux")]
        let _ = self.0.set_quickack(false);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for DelayedAckStream {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(task)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn every_read_delays_the_next_acknowledgement() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut receiver = DelayedAckStream(listener.accept().await.unwrap().0);
        for byte in 0..3 {
            sender.write_u8(byte).await.unwrap();
            receiver.0.readable().await.unwrap();
            // This also sends a pending acknowledgement, so no timer can reset the option below.
            receiver.0.set_quickack(true).unwrap();
            assert_eq!(receiver.read_u8().await.unwrap(), byte);
            assert!(!receiver.0.quickack().unwrap());
        }
    }
}
