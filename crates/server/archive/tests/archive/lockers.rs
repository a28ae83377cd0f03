//! A client's locker and its log.

use std::fs;

use futures::future::try_join_all;
use tollgate_archive::{Archive, LogMark, names};

use crate::support::*;

on_both_stores!(
    a_large_locker_is_listed_whole,
    a_log_loses_no_append_of_many_at_once,
    a_slow_create_that_replaces_an_entry_loses_no_value,
    a_mark_of_one_store_skips_nothing_in_another,
    a_log_that_went_back_holds_no_mark_from_beyond_even_if_it_ends_alike
);

async fn a_large_locker_is_listed_whole(site: &TestArchive) {
    let (archive, folder) = (site.open().await, site.root.join(format!("{}/{:032x}", names::LOCKERS, 7)));
    let keys = Vec::from_iter((0..2_500).map(|it: u128| it << 116));
    fs::create_dir_all(&folder).unwrap();
    let names = keys.iter().map(|key| format!("{key:032x}")).chain(["ff".into(), "junk".into()]);
    names.for_each(|name| fs::write(folder.join(name), "").unwrap());
    let mut listed = Vec::from_iter(archive.locker(7).keys().await.unwrap().into_iter().map(|it| it.0));
    listed.sort_unstable();
    assert_eq!(listed, keys);
}

/// The first byte of each value after the marks, and the end.
async fn read_all(archive: &Archive, marks: &[LogMark]) -> (Vec<u8>, LogMark) {
    let (mut values, mut marks) = (Vec::new(), marks.to_vec());
    loop {
        let page = archive.locker_log(7).read(&marks).await.unwrap();
        values.extend(page.values.iter().map(|it| it[0]));
        if !page.has_more {
            return (values, page.end);
        }
        marks = vec![page.end];
    }
}

async fn a_log_loses_no_append_of_many_at_once(site: &TestArchive) {
    let (archive, values) = (site.open().await, Vec::from_iter(0..70));
    for some in values.chunks(7) {
        try_join_all(some.chunks(1).map(|value| archive.locker_log(7).append(&[], value))).await.unwrap();
    }
    let (mut read, end) = read_all(&archive, &[]).await;
    read.sort_unstable();
    read.dedup();
    assert_eq!(read, values);
    let listings = site.store.traffic().listings;
    assert_eq!(read_all(&archive, &[end]).await, (vec![], end));
    archive.locker_log(7).append(&[end], &[70]).await.unwrap();
    assert_eq!(site.store.traffic().listings, listings);
    assert_eq!(read_all(&archive, &[[0; 40], end, [255; 40]]).await.0, [70]);
}

async fn a_slow_create_that_replaces_an_entry_loses_no_value(site: &TestArchive) {
    let archive = site.open().await;
    archive.locker_log(7).append(&[], &[1]).await.unwrap();
    let first = site.root.join(format!("{}/{:032x}-log/0/{:016x}", names::LOCKERS, 7, 1));
    fs::write(first, [2; 33]).unwrap();
    assert_eq!(read_all(&archive, &[]).await.0, [2, 1]);
}

/// Two stores with the same winners may have different rivals.
async fn a_mark_of_one_store_skips_nothing_in_another(site: &TestArchive) {
    let other = TestArchive::directory().await;
    let (one, other) = (site.open().await, other.open().await);
    for archive in [&one, &other] {
        archive.locker_log(7).append(&[], &[1]).await.unwrap();
    }
    let (_, end) = read_all(&other, &[]).await;
    assert_eq!(read_all(&one, &[end]).await.0, [1]);
}

async fn a_log_that_went_back_holds_no_mark_from_beyond_even_if_it_ends_alike(site: &TestArchive) {
    let archive = site.open().await;
    let append = async |value| archive.locker_log(7).append(&[], &[value]).await.unwrap();
    append(1).await;
    append(3).await;
    let (_, end) = read_all(&archive, &[]).await;
    fs::remove_dir_all(site.root.join(names::LOCKERS)).unwrap();
    append(2).await;
    append(3).await;
    assert!(archive.locker_log(7).read(&[end]).await.unwrap().is_unknown);
    assert_eq!(read_all(&archive, &[end]).await.0, [2, 3]);
}
