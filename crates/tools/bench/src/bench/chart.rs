//! Line charts as SVG.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use crate::display::whole;

const SIZE: (u32, u32) = (760, 400);
const FONT: &str = "sans-serif";
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
/// A line with more points than this has no markers.
const MOST_MARKERS: usize = 40;

/// The vertical axis is logarithmic.
pub struct Chart {
    pub title: String,
    pub x: &'static str,
    pub x_is_logarithmic: bool,
    pub y: &'static str,
    pub lines: Vec<(String, Vec<(f64, f64)>)>,
}

impl Chart {
    pub fn write(&self, path: &Path) -> Result<()> {
        let x = self.span(|(x, _)| *x);
        if self.x_is_logarithmic {
            let mut measured: Vec<_> = self.points().map(|(x, _)| *x).collect();
            measured.sort_by(f64::total_cmp);
            measured.dedup();
            self.draw(path, (x.start / 1.3..x.end * 1.3).log_scale().with_key_points(measured))
        } else {
            self.draw(path, 0.0..x.end * 1.05)
        }
    }

    fn points(&self) -> impl Iterator<Item = &(f64, f64)> {
        self.lines.iter().flat_map(|(_, points)| points)
    }

    fn span(&self, coordinate: fn(&(f64, f64)) -> f64) -> Range<f64> {
        let all = || self.points().map(coordinate).filter(|value| *value > 0.0);
        all().reduce(f64::min).unwrap_or(1.0)..all().reduce(f64::max).unwrap_or(1.0)
    }

    fn draw(
        &self,
        path: &Path,
        x: impl AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    ) -> Result<()> {
        let area = SVGBackend::new(path, SIZE).into_drawing_area();
        area.fill(&WHITE)?;
        let y = self.span(|(_, y)| *y);
        let decades = 10f64.powf(y.start.log10().floor())..10f64.powf(y.end.log10().floor() + 1.0);
        let mut chart = ChartBuilder::on(&area)
            .caption(&self.title, (FONT, 19))
            .margin(16)
            .x_label_area_size(44)
            .y_label_area_size(84)
            .build_cartesian_2d(x, decades.log_scale())?;
        let label =
            |value: &f64| if *value < 1.0 { format!("{value:.1}") } else { whole(*value).to_string() };
        chart
            .configure_mesh()
            .x_desc(self.x)
            .y_desc(self.y)
            .x_labels(8)
            .x_label_formatter(&|x| whole(*x).to_string())
            .y_label_formatter(&label)
            .label_style((FONT, 15))
            .light_line_style(BLACK.mix(0.04))
            .draw()?;
        for ((name, points), colour) in self.lines.iter().zip(COLOURS.into_iter().cycle()) {
            let marker = if points.len() <= MOST_MARKERS { 3 } else { 0 };
            let style = colour.filled().stroke_width(2);
            let line =
                LineSeries::new(points.iter().copied().filter(|(_, y)| *y > 0.0), style).point_size(marker);
            chart
                .draw_series(line)?
                .label(name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        legend
            .position(SeriesLabelPosition::UpperLeft)
            .background_style(WHITE)
            .label_font((FONT, 15))
            .draw()?;
        Ok(area.present()?)
    }
}
