//! What the host or container allows this process.
//!
//! An operator can change any of these while the process runs, so each call reads its limit afresh. `u64::MAX` means none.

use std::fs;
use std::path::{Path, PathBuf};

use procfs::{Current, Meminfo, ProcessCGroup, process::Process};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises the limit on open files to its maximum. The usual 1,024 are too few for a node's clients, peers and
/// files. Call it before starting any thread.
pub fn allow_many_files() {
    /// More than the public port and the mesh take. The table has eight bytes for each.
    const RESERVED_FILES: u64 = 16 << 10;
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    // Linux doubles its table of a process's files on demand. With several threads, every one that opens a file or accepts
    // a connection then waits for tens of milliseconds. Using one high number now makes the table large once.
    let highest = limit.maximum.unwrap_or(u64::MAX).min(RESERVED_FILES) - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}

pub fn files() -> u64 {
    soft_limit(Resource::Nofile)
}

/// How many more files the process may open.
pub fn spare_files() -> u64 {
    match fs::read_dir("/dev/fd") {
        Ok(open) => files().saturating_sub(open.count() as u64),
        Err(error) if error.raw_os_error() == Some(rustix::io::Errno::MFILE.raw_os_error()) => 0,
        Err(_) => files(),
    }
}

/// The least of the machine's memory, the limits of the control groups around the process, and its own limits.
pub fn memory_bytes() -> u64 {
    let machine = Meminfo::current().map_or(u64::MAX, |memory| memory.mem_total);
    let own = [Resource::As, Resource::Data, Resource::Rss].map(soft_limit);
    own.into_iter().fold(machine.min(memory_of(&own_groups("memory"))), u64::min)
}

/// How many more threads the process may start. The limit for a user also covers its other processes, which this ignores.
pub fn spare_threads() -> u64 {
    let running =
        Process::myself().and_then(|process| process.stat()).map_or(0, |stat| stat.num_threads as u64);
    soft_limit(Resource::Nproc).saturating_sub(running).min(spare_tasks_of(&own_groups("pids")))
}

/// How many threads one runtime may have in calls that block. A name server or a mount that hangs would otherwise take all
/// that are spare.
pub fn blocking_threads() -> usize {
    const USUAL: u64 = 512;
    (spare_threads() / 8).clamp(4, USUAL) as usize
}

fn soft_limit(resource: Resource) -> u64 {
    getrlimit(resource).current.unwrap_or(u64::MAX)
}

fn memory_of(groups: &[PathBuf]) -> u64 {
    // Beyond `memory.high`, the kernel all but stops the process.
    let limits =
        |group: &PathBuf| ["memory.max", "memory.high", "memory.limit_in_bytes"].map(|it| number(group, it));
    groups.iter().flat_map(limits).flatten().fold(u64::MAX, u64::min)
}

fn spare_tasks_of(groups: &[PathBuf]) -> u64 {
    let spare =
        |group: &PathBuf| Some(number(group, "pids.max")?.saturating_sub(number(group, "pids.current")?));
    groups.iter().filter_map(spare).fold(u64::MAX, u64::min)
}

/// `None` for "max", too.
fn number(group: &Path, file: &str) -> Option<u64> {
    fs::read_to_string(group.join(file)).ok()?.trim().parse().ok()
}

fn own_groups(controller: &str) -> Vec<PathBuf> {
    let groups =
        Process::myself().and_then(|process| process.cgroups()).map_or(Vec::new(), |groups| groups.0);
    groups.iter().flat_map(|group| folders(Path::new("/sys/fs/cgroup"), controller, group)).collect()
}

/// The folders of a control group and of the groups above it. Version 2 of control groups has hierarchy 0.
fn folders(mount: &Path, controller: &str, group: &ProcessCGroup) -> Vec<PathBuf> {
    let root = match group.hierarchy {
        0 => mount.into(),
        _ if group.controllers.iter().any(|name| name == controller) => mount.join(controller),
        _ => return Vec::new(),
    };
    Path::new(group.pathname.trim_start_matches('/')).ancestors().map(|it| root.join(it)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_limit_of_any_group_around_the_process_counts_as_it_is_now() {
        let mount = tempfile::tempdir().unwrap();
        let set = |file: &str, value: &str| {
            let path = mount.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{value}\n")).unwrap();
        };
        let groups = |hierarchy| {
            let group =
                ProcessCGroup { hierarchy, controllers: vec!["memory".into()], pathname: "/pod/node".into() };
            folders(mount.path(), "memory", &group)
        };
        set("pod/node/memory.max", "max");
        assert_eq!(memory_of(&groups(0)), u64::MAX);
        set("pod/memory.max", "900");
        assert_eq!(memory_of(&groups(0)), 900);
        set("pod/node/memory.high", "700");
        set("memory/memory.limit_in_bytes", "500");
        assert_eq!([0, 4].map(|hierarchy| memory_of(&groups(hierarchy))), [700, 500]);

        for (group, most, current) in [("pod", "100", "90"), ("pod/node", "50", "20")] {
            set(&format!("{group}/pids.max"), most);
            set(&format!("{group}/pids.current"), current);
        }
        assert_eq!(spare_tasks_of(&groups(0)), 10);
    }
}
