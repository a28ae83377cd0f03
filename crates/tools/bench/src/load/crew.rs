//! Which group of clients each thread sends for. No thread serves two, so a group that keeps its threads busy does not
//! make another look slow.

use std::sync::Arc;

use crate::{LoadPart, Workload};

#[derive(Clone)]
pub(super) struct Post {
    pub name: Arc<str>,
    pub group: Arc<Workload>,
    /// This thread's place among the group's threads on all machines.
    pub seat: LoadPart,
}

/// The posts of the machine that has `part`, group by group.
pub(super) fn posts(workload: &Workload, part: LoadPart, main_threads: usize) -> Vec<Post> {
    let of_group = |(name, group): (&str, &Workload)| {
        let needed = match group.per_s {
            Some(_) => 1,
            None => ((main_threads as f64 * group.share.unwrap_or(1.0)).ceil() as usize).min(main_threads),
        };
        let (name, group) = (Arc::<str>::from(name), Arc::new(group.clone()));
        let seats = part.divide(group.threads.map_or(needed, usize::from));
        seats.map(move |seat| Post { name: name.clone(), group: group.clone(), seat })
    };
    workload.all_groups().flat_map(of_group).collect()
}
