//! Reading a request's whole body, within its bound.

use axum::body::{Body, HttpBody};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tollgate_proto::MAX_BATCH_BYTES;

use crate::ApiError;
use crate::meter::{SENDING_TOO_MUCH, is_over_quota};

pub(crate) async fn read_body(body: &mut Body) -> Result<Vec<u8>, ApiError> {
    let too_large = || ApiError::too_large(MAX_BATCH_BYTES, "bytes");
    let size = body.size_hint().exact().map_or(MAX_BATCH_BYTES, |size| size as usize);
    if size > MAX_BATCH_BYTES {
        return Err(too_large());
    }
    // Each piece is copied at once, since even one byte keeps alive the whole buffer into which it was read.
    let (mut body, mut json) = (Limited::new(body, size), Vec::new());
    while let Some(frame) = body.frame().await {
        match frame {
            Ok(frame) => json.extend_from_slice(frame.data_ref().map_or(&[], |data| data)),
            Err(error) if error.is::<LengthLimitError>() => return Err(too_large()),
            Err(error) if is_over_quota(&*error) => return Err(ApiError::rate_limited(SENDING_TOO_MUCH)),
            Err(error) => return Err(ApiError::bad_request(error)),
        }
    }
    Ok(json)
}
