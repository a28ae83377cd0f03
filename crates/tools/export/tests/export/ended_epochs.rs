//! What a reader still needs of an epoch that a restore has ended.

use tollgate_archive::{Opening, names};

use crate::support::*;

#[tokio::test]
async fn a_stream_whose_end_is_recorded_is_read_although_its_idle_mark_is_damaged_everywhere() {
    let mut model = Model::new(2).await;
    model.pay(20).await;
    model.upload_all().await;
    model.now += 100 * SECOND;
    model.upload_all().await;
    let (archive, mut opening) = (model.archives().await.remove(0), Opening::default());
    for shard in archive.roots().iter().map(|it| it.shard()) {
        opening.old_ends.insert(shard, archive.idle_mark(shard).await.unwrap().unwrap().at.position);
    }
    for store in 0..2 {
        std::fs::write(model.root(store).join(names::idle_mark(0, 0)), [7; 200]).unwrap();
    }
    assert!(model.source().await.lowest_watermark().await.is_err(), "until the restore it is needed");

    let cut = model.now - SECOND;
    model.restore_with(cut, 0, Some(opening)).await;
    model.assert_read_at(cut).await;
}
