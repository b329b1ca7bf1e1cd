//! Event streams whose client vanishes, or is behind a reverse proxy.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use socket2::{SockFilter, SockRef};

use crate::support::*;

fn count_feed_streams(api: &Api) -> u64 {
    let metrics = api.build_get("/metrics").call().unwrap().body_mut().read_to_string().unwrap();
    let line = metrics.lines().find(|line| line.starts_with("folkring_feed_streams")).expect(&metrics);
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

fn open_socket(api: &Api, request: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(api.endpoint.trim_start_matches("http://")).unwrap();
    socket.write_all(request).unwrap();
    socket.peek(&mut [0]).unwrap();
    socket
}

/// The preface, an empty SETTINGS frame, and a HEADERS frame for `GET /v1/identity`.
fn encode_http2_request(token: &str) -> Vec<u8> {
    let authorization = format!("Bearer {token}");
    // HPACK has the indexes 2, 6, 4 and 23 for GET, http, :path and authorization. A length from 127 on is a varint.
    let extra_length = authorization.len() - 127;
    let length = [0x7f, 0x80 | extra_length as u8, (extra_length >> 7) as u8];
    let headers = [b"\x82\x86\x04\x0c/v1/identity\x0f\x08", &length[..], authorization.as_bytes()].concat();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    [preface, &(headers.len() as u32).to_be_bytes()[1..], b"\x01\x05\0\0\0\x01", &headers].concat()
}

/// The acknowledgement of a ping waits behind the data of a slow link, so no timeout may depend on one.
#[test]
fn gateway_drops_a_vanished_client_within_a_minute_and_sends_no_ping() {
    const PING_FRAME_TYPE: u8 = 6;
    let cluster = start_cluster(&[]);
    let api = Api::for_gateway(&cluster, 0);
    let request = format!("GET /v1/changes HTTP/1.1\r\nauthorization: Bearer {}\r\n\r\n", api.token);
    let [vanished_socket, _live_socket] = std::array::from_fn(|_| open_socket(&api, request.as_bytes()));
    let mut http2_socket = open_socket(&api, &encode_http2_request(&api.token));
    // `BPF_RET | BPF_K` with the length 0 drops every packet before TCP can acknowledge it.
    SockRef::from(&vanished_socket).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
    assert_eq!(count_feed_streams(&api), 2);
    std::thread::sleep(Duration::from_secs(60));
    assert_eq!(count_feed_streams(&api), 1);

    http2_socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    let mut received = Vec::new();
    assert_eq!(http2_socket.read_to_end(&mut received).unwrap_err().kind(), ErrorKind::WouldBlock);
    let mut frames = &received[..];
    while let [high, middle, low, frame_type, ..] = *frames {
        assert_ne!(frame_type, PING_FRAME_TYPE);
        frames = &frames[9 + u32::from_be_bytes([0, high, middle, low]) as usize..];
    }
}

#[test]
fn event_stream_disables_the_buffering_of_nginx() {
    let response = Api::for_admin().build_get("/v1/changes").call().unwrap();
    assert_eq!(response.headers()["x-accel-buffering"], "no");
}
