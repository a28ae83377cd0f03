//! Draws the console's line charts as SVG, with `plotters`.
//!
//! The page keeps the samples and sends them with each request, so the node holds no state for it.

use anyhow::{Result, ensure};
use axum::extract::DefaultBodyLimit;
use axum::routing::{MethodRouter, post};
use axum::{Json, extract::rejection::JsonRejection, http::header::CONTENT_TYPE};
use plotters::prelude::*;
use serde::Deserialize;
use tollgate_api::ApiError;

/// Bounds the work of one request. Two minutes of three lines take about 10 KiB.
const MAX_BODY_BYTES: usize = 64 << 10;
const SPAN_S: f64 = 120.0;
/// Samples that are further apart than this are not joined.
const GAP_S: f64 = 8.0;
const MAX_VALUE: f64 = 1e12;
/// The same as `--line` and `--faint` in console.css.
const GRID: RGBColor = RGBColor(0x27, 0x30, 0x40);
const LABELS: RGBColor = RGBColor(0x93, 0xa0, 0xb4);

#[derive(Deserialize)]
struct ChartRequest {
    /// The width and height in pixels.
    size: (u16, u16),
    milliseconds: bool,
    lines: Vec<ChartLine>,
}

#[derive(Deserialize)]
struct ChartLine {
    rgb: (u8, u8, u8),
    /// Each sample's age in seconds and its value, oldest first.
    samples: Vec<(f64, f64)>,
}

pub fn route<S: Clone + Send + Sync + 'static>() -> MethodRouter<S> {
    let handler = async |body: Result<Json<ChartRequest>, JsonRejection>| {
        let Json(request) = body.map_err(|rejection| ApiError::bad_request(rejection.body_text()))?;
        draw(&request).map(|svg| ([(CONTENT_TYPE, "image/svg+xml")], svg)).map_err(ApiError::bad_request)
    };
    post(handler).layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

fn draw(request: &ChartRequest) -> Result<String> {
    let samples = || request.lines.iter().flat_map(|line| &line.samples);
    let in_range =
        |(age_s, value): &(f64, f64)| (0.0..=SPAN_S).contains(age_s) && (0.0..=MAX_VALUE).contains(value);
    ensure!(samples().all(in_range), "a sample is out of range");
    let (width, height) = request.size;
    ensure!(width >= 100 && height >= 100, "a chart must be at least 100 pixels wide and high");
    let top = 1.1 * samples().map(|&(_, value)| value).fold(4.0, f64::max);

    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (width.into(), height.into())).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin_top(8)
            .margin_right(14)
            .x_label_area_size(22)
            .y_label_area_size(62)
            .build_cartesian_2d(-SPAN_S..0.0, 0.0..top)?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(GRID)
            .axis_style(TRANSPARENT)
            .label_style(("sans-serif", 14).into_font().color(&LABELS))
            .x_labels(7)
            .y_labels(6)
            .x_label_formatter(&|&x| if x > -0.5 { "now".into() } else { format!("{:.0} s ago", -x) })
            .y_label_formatter(&|&y| match y {
                _ if request.milliseconds => format!("{y} ms"),
                1e6.. => format!("{}M", y / 1e6),
                1e3.. => format!("{}K", y / 1e3),
                _ => y.to_string(),
            })
            .draw()?;
        // The first line is the most important, so it is drawn last.
        for &ChartLine { rgb: (red, green, blue), ref samples } in request.lines.iter().rev() {
            let style = RGBColor(red, green, blue).stroke_width(2);
            for run in samples.chunk_by(|older, newer| older.0 - newer.0 <= GAP_S) {
                chart
                    .draw_series(LineSeries::new(run.iter().map(|&(age_s, value)| (-age_s, value)), style))?;
            }
        }
        area.present()?;
    }
    Ok(svg)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chart_of(samples: &[(f64, f64)]) -> Result<String> {
        let lines = vec![ChartLine { rgb: (255, 0, 0), samples: samples.to_vec() }];
        draw(&ChartRequest { size: (100, 100), milliseconds: false, lines })
    }

    #[test]
    fn a_gap_breaks_the_line() {
        let svg = chart_of(&[(60.0, 1.0), (59.0, 2.0), (1.0, 0.0), (0.0, MAX_VALUE)]).unwrap();
        assert_eq!(svg.matches(r##"stroke="#FF0000""##).count(), 2);
    }

    #[test]
    fn no_samples_make_a_chart_and_wild_ones_are_refused() {
        assert!(chart_of(&[]).is_ok());
        assert!(chart_of(&[(0.0, f64::MAX)]).is_err() && chart_of(&[(-1.0, 0.0)]).is_err());
    }
}
