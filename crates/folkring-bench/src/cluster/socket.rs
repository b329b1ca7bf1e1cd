//! A connection that sends one packet per batch.
//!
//! The HTTP/2 library writes each data frame of 256 bytes or more by itself, and a batch has a frame for each of
//! its streams. Here it writes into a pipe, and a second task copies all that has accumulated to the socket.

use folkring_server::transport::select_congestion_control;
use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::io::{DuplexStream, copy_bidirectional_with_sizes, duplex};
use tower::{BoxError, ServiceExt};

const BUFFER_BYTES: usize = 64 << 10;

pub async fn connect_socket(uri: Uri) -> Result<TokioIo<DuplexStream>, BoxError> {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    let mut socket = connector.oneshot(uri).await?.into_inner();
    select_congestion_control(&socket);
    let (client_end, mut socket_end) = duplex(BUFFER_BYTES);
    // After a socket error the task drops its end, which closes the connection.
    tokio::spawn(async move {
        copy_bidirectional_with_sizes(&mut socket_end, &mut socket, BUFFER_BYTES, BUFFER_BYTES).await
    });
    Ok(TokioIo::new(client_end))
}
