//! How much memory this process may use.

use std::fs;
use std::path::Path;

/// The machine's memory, or less if the process's cgroup or one above it has a limit, as under `MemoryMax=`.
pub(super) fn limit_bytes() -> u64 {
    limit_under(Path::new("/"))
}

fn limit_under(root: &Path) -> u64 {
    let number = |path: &Path, place| {
        let text = fs::read_to_string(path).ok()?;
        text.split_whitespace().nth(place)?.parse::<u64>().ok()
    };
    let machine = number(&root.join("proc/meminfo"), 1).map(|kib| kib << 10);
    let mut least = machine.unwrap_or(u64::MAX);
    let cgroups = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    for line in cgroups.lines() {
        // Version 2 of cgroups names no controller.
        let (mount, file, own) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", own] => ("sys/fs/cgroup", "memory.max", own),
            [_, "memory", own] => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", own),
            _ => continue,
        };
        let groups = Path::new(own.trim_start_matches('/')).ancestors();
        let limits = groups.filter_map(|it| number(&root.join(mount).join(it).join(file), 0));
        least = limits.fold(least, u64::min);
    }
    least
}

#[test]
fn the_least_limit_from_the_own_cgroup_upwards_counts() {
    let root = tempfile::tempdir().unwrap();
    for (path, text, limit) in [
        ("proc/meminfo", "MemTotal: 8 kB", 8192),
        ("proc/self/cgroup", "3:memory:/old\n0::/slice/unit", 8192),
        ("sys/fs/cgroup/memory.max", "7000", 7000),
        ("sys/fs/cgroup/slice/unit/memory.max", "max", 7000),
        ("sys/fs/cgroup/slice/other/memory.max", "1", 7000),
        ("sys/fs/cgroup/slice/unit/memory.max", "6000", 6000),
        ("sys/fs/cgroup/slice/memory.max", "5000", 5000),
        ("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "40", 40),
    ] {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
        assert_eq!(limit_under(root.path()), limit);
    }
}
