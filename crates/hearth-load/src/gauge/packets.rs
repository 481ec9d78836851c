//! The packets that pass a machine's network device, where there is a `/proc`.

use std::fs;
use std::net::Ipv4Addr;

use super::Counts;

/// The device through which this machine reaches `address`.
pub(crate) fn device_towards(address: Ipv4Addr) -> Option<String> {
    if address.is_loopback() {
        return Some("lo".into());
    }
    route(&fs::read_to_string("/proc/net/route").ok()?, address).map(String::from)
}

fn route(table: &str, address: Ipv4Addr) -> Option<&str> {
    // The kernel prints an address's bytes as one number, in the machine's own order.
    let address = u32::from_ne_bytes(address.octets());
    let matches = table.lines().filter_map(|line| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let number = |place: usize| u32::from_str_radix(fields.get(place)?, 16).ok();
        let (network, mask) = (number(1)?, number(7)?);
        (address & mask == network).then(|| (mask.count_zeros(), fields[0]))
    });
    matches.min_by_key(|it| it.0).map(|(_, device)| device)
}

/// All that `device` has carried since it came up.
pub(super) fn counted_by(device: &str) -> Option<Counts> {
    let table = fs::read_to_string("/proc/net/dev").ok()?;
    let mut rows = table.lines().filter_map(|line| line.split_once(':'));
    let (_, row) = rows.find(|(name, _)| name.trim() == device)?;
    let columns = [("packets_received", 1), ("packets_sent", 9)].map(|(name, place)| {
        let count = row.split_whitespace().nth(place)?.parse().ok()?;
        Some((name.to_owned(), count))
    });
    columns.into_iter().collect::<Option<_>>().map(Counts)
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    use super::*;

    #[test]
    fn the_narrowest_route_names_the_device() {
        let table = "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT\n\
                     eth0 00000000 0100A8C0 0003 0 0 0 00000000 0 0 0\n\
                     wg0 0000090A 00000000 0001 0 0 0 0000FFFF 0 0 0\n";
        assert_eq!(route(table, [10, 9, 3, 4].into()), Some("wg0"));
        assert_eq!(route(table, [10, 8, 3, 4].into()), Some("eth0"));
    }
}
