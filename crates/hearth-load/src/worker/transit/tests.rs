use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::system::WINDOW_BYTES;
use super::*;

const ONE_WAY: Duration = Duration::from_millis(20);

/// A client's end of a link, and the server's.
async fn link(one_way: Duration, throttle: Option<Throttle>) -> (Delayed, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await;
    let near = Transit::default().add(near.unwrap(), one_way, throttle);
    (near.unwrap(), listener.accept().await.unwrap().0)
}

fn bytes(count: usize) -> Vec<u8> {
    (0..count).map(|n| (n % 251) as u8).collect()
}

/// Sends `sent` from one end and drops it. Gives what the other got, and when its first byte came.
async fn carry(
    mut from: impl AsyncWrite + Unpin,
    mut to: impl AsyncRead + Unpin,
    sent: &[u8],
) -> (Vec<u8>, Duration) {
    let start = Instant::now();
    let send = async {
        for piece in sent.chunks(100_000) {
            from.write_all(piece).await.unwrap();
        }
        drop(from);
    };
    let receive = async {
        let (mut received, first) = (vec![to.read_u8().await.unwrap()], start.elapsed());
        to.read_to_end(&mut received).await.unwrap();
        (received, first)
    };
    tokio::join!(send, receive).1
}

#[tokio::test]
async fn more_than_a_window_arrives_whole_and_late_and_then_ends() {
    let ((near, far), sent) = (link(ONE_WAY, None).await, bytes(4 * WINDOW_BYTES));
    let (received, first) = carry(far, near, &sent).await;
    assert!(received == sent && first >= ONE_WAY);
}

#[tokio::test]
async fn all_that_a_client_sent_before_it_left_arrives_late_and_its_link_is_then_forgotten() {
    let ((near, far), sent) = (link(ONE_WAY, None).await, bytes(32 * WINDOW_BYTES));
    let transit = near.transit.clone();
    let (received, first) = carry(near, far, &sent).await;
    assert!(received == sent && first >= ONE_WAY);
    while transit.0.lock().is_some() {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn bytes_arrive_whole_and_no_sooner_than_the_link_allows() {
    let start = Instant::now();
    let throttle = Throttle {
        bytes_per_second: 100_000.0,
        until: Arc::new((start + Duration::from_secs(600)).into()),
    };
    let (near, far) = link(Duration::from_millis(50), Some(throttle)).await;
    let sent = bytes(10_000);
    assert_eq!(carry(far, near, &sent).await.0, sent);
    assert!(start.elapsed() >= Duration::from_millis(150));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_delay_begins_when_the_bytes_arrive_though_the_worker_is_busy() {
    use futures_util::FutureExt;

    let (mut near, mut far) = link(ONE_WAY, None).await;
    // The system begins to note arrivals a moment after it is first asked to.
    for _ in 0..100 {
        far.write_all(&[7]).await.unwrap();
        std::thread::sleep(2 * ONE_WAY);
        near.transit.tend(&mut Events::with_capacity(EVENTS));
        if near.read_u8().now_or_never().is_some() {
            return;
        }
        near.read_u8().await.unwrap();
    }
    panic!("each byte was delayed again after the worker's own delay");
}
