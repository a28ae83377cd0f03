//! Listing a client's locker.

use std::fs;

use tollgate_archive::names;

use crate::support::*;

on_both_stores!(a_page_of_a_large_locker_takes_one_listing);

async fn a_page_of_a_large_locker_takes_one_listing(site: &TestArchive) {
    let (archive, folder) = (site.open().await, site.root.join(format!("{}/{:032x}", names::LOCKERS, 7)));
    let (keys, mut listed) = (Vec::from_iter((0..2_500).map(|it: u128| it << 116)), Vec::new());
    fs::create_dir_all(&folder).unwrap();
    let names = keys.iter().map(|key| format!("{key:032x}")).chain(["ff".into(), "junk".into()]);
    names.for_each(|name| fs::write(folder.join(name), "").unwrap());
    for expected in [1_000, 1_000, 500] {
        let (from, before) = (listed.last().map_or(0, |last| last + 1), site.store.traffic().listings);
        let page = archive.locker(7).keys(from, 1_000).await.unwrap();
        assert_eq!((page.len(), site.store.traffic().listings - before), (expected, 1));
        listed.extend(page.into_iter().map(|(key, _)| key));
    }
    assert_eq!(listed, keys);
}
