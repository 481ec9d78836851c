use std::io::{ErrorKind, Read};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use super::*;

const SERVER: &str = "127.0.9.1";
const MOMENT: Duration = Duration::from_millis(300);

/// Runs the calling test again in a network namespace, where this gives it a server and its wire.
fn in_namespace(has_queues: bool) -> Option<(TcpListener, Wire)> {
    const MARK: &str = "HEARTH_LOAD_TEST_INSIDE";
    if std::env::var_os(MARK).is_none() {
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--net"]).env(MARK, "1");
        again.arg(std::env::current_exe().unwrap());
        again.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
        assert!(again.status().unwrap().success());
        return None;
    }
    batch("ip", ["link set lo up".into()]).unwrap();
    let all = ["src", "dst"].map(|own| vec![format!("match ip {own} {SERVER}")]);
    let device = Device::open("lo", &[]).unwrap();
    let wire = Wire::new(&device, 0, all, Packets::default(), has_queues).unwrap();
    Some((TcpListener::bind((SERVER, 0)).unwrap(), wire))
}

/// A link's two ends, the server's first.
fn link(server: &TcpListener) -> [TcpStream; 2] {
    let client = TcpStream::connect(server.local_addr().unwrap()).unwrap();
    client.set_read_timeout(Some(MOMENT)).unwrap();
    [server.accept().unwrap().0, client]
}

#[test]
fn a_vanished_server_passes_no_byte_and_no_close_and_dials_to_it_hang() {
    let Some((server, wire)) = in_namespace(false) else {
        return;
    };
    let [mut near, mut far] = link(&server);
    wire.begin(FaultKind::Vanish).unwrap();
    near.write_all(b"vote").unwrap();
    drop(near);
    assert_eq!(
        far.read(&mut [0]).unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
    let dial = TcpStream::connect_timeout(&server.local_addr().unwrap(), MOMENT);
    assert_eq!(dial.unwrap_err().kind(), ErrorKind::TimedOut);

    wire.end(FaultKind::Vanish).unwrap();
    far.set_read_timeout(None).unwrap();
    assert_eq!(std::io::read_to_string(far).unwrap(), "vote");
}

#[test]
fn a_throttle_is_shared_by_links_each_way_and_holds_their_senders_back() {
    const BYTES_PER_S: f64 = 1e6;
    let Some((server, wire)) = in_namespace(true) else {
        return;
    };
    let mut links: Vec<_> = (0..16).map(|_| link(&server)).collect();
    links[8..].iter_mut().for_each(|ends| ends.reverse());
    wire.set_rate(BYTES_PER_S * 8.0 / 1e6).unwrap();
    wire.begin(FaultKind::Throttle).unwrap();
    let began = Instant::now();
    let flood = move |[mut from, mut to]: [TcpStream; 2]| {
        from.set_nonblocking(true).unwrap();
        to.set_read_timeout(Some(MOMENT)).unwrap();
        let (mut buffer, mut received, mut was_held) = (vec![0; 1 << 20], 0, false);
        while began.elapsed() < Duration::from_secs(2) {
            was_held |= from.write(&buffer).is_err();
            received += to.read(&mut buffer).unwrap_or(0);
        }
        assert!(was_held);
        received as f64
    };
    let floods: Vec<_> = (links
        .into_iter()
        .map(|ends| thread::spawn(move || flood(ends))))
    .collect();
    let received: Vec<_> = floods.into_iter().map(|it| it.join().unwrap()).collect();
    for one_way in received.chunks(8) {
        println!("{one_way:?} bytes in {:?}", began.elapsed());
        let sum: f64 = one_way.iter().sum();
        assert!(sum <= BYTES_PER_S * began.elapsed().as_secs_f64());
        // Two links may fall into one queue.
        assert!(one_way.iter().all(|&bytes| bytes > sum / 8.0 / 4.0));
    }
}
