//! The report as one self-contained HTML page with inline SVG charts.

use std::fmt::{Result, Write};

use super::{Point, Report, criteria::format_number};

const WIDTH: f64 = 520.0;
const HEIGHT: f64 = 150.0;
const COLORS: [&str; 3] = ["#0072b2", "#d55e00", "#009e73"];
const STYLE: &str = "body{font:14px system-ui,sans-serif;margin:24px;color:#222}\
    main{display:grid;grid-template-columns:repeat(auto-fill,minmax(480px,1fr));gap:12px 24px}\
    figure{margin:0}figcaption{margin:8px 0 0 8px}figcaption span{margin-left:12px}\
    svg text{font-size:11px;fill:#555}pre{overflow-x:auto}.degraded{fill:#c00;opacity:.25}";

/// A line's name, and its value at a point. NaN is a gap, and infinity is drawn at the top.
type Line = (&'static str, fn(&Point) -> f64);

fn get_backlog(point: &Point, get_count: fn(pennon_proto::catalog::Backlog) -> u64) -> f64 {
    point.backlog.map_or(f64::NAN, |backlog| get_count(backlog) as f64)
}

const PANELS: &[(&str, &[Line])] = &[
    (
        "Fetch latency, ms",
        &[("p50", |point| point.fetch_p50_ms), ("p99", |point| point.fetch_p99_ms)],
    ),
    (
        "Fetches a second",
        &[
            ("correct", |point| point.fetch_count as f64),
            ("failed", |point| point.failed_fetch_count as f64),
            ("failed or slow", |point| point.late_fetch_count as f64),
        ],
    ),
    (
        "Commit latency, ms",
        &[("p50", |point| point.commit_p50_ms), ("p99", |point| point.commit_p99_ms)],
    ),
    ("Commits a second", &[("acknowledged", |point| point.commit_count as f64)]),
    ("Service CPU, cores", &[("all nodes", |point| point.service_cores)]),
    (
        "Store requests a second",
        &[("reads", |point| point.store_reads_per_s), ("writes", |point| point.store_writes_per_s)],
    ),
    (
        "RAM, MB",
        &[
            ("all nodes", |point| point.ram_bytes as f64 / 1e6),
            ("catalog", |point| point.catalog_ram_bytes as f64 / 1e6),
        ],
    ),
    (
        "Disk, MB",
        &[
            ("catalog", |point| point.catalog_disk_bytes as f64 / 1e6),
            ("store", |point| {
                point.stored_bytes.map_or(f64::NAN, |byte_count| byte_count as f64 / 1e6)
            }),
        ],
    ),
    ("Fragments", &[("all tables", |point| get_backlog(point, |backlog| backlog.fragment_count))]),
    (
        "Catalog backlogs",
        &[
            ("recent versions", |point| get_backlog(point, |backlog| backlog.recent_version_count)),
            ("unarchived", |point| get_backlog(point, |backlog| backlog.unarchived_version_count)),
            ("garbage files", |point| get_backlog(point, |backlog| backlog.garbage_file_count)),
        ],
    ),
];

fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

/// The smallest of 1, 2 and 5 times a power of ten that is at least `value`.
fn round_up_step(value: f64) -> f64 {
    let power = 10f64.powf(value.max(0.01).log10().floor());
    [1.0, 2.0, 5.0]
        .map(|factor| factor * power)
        .into_iter()
        .find(|step| *step >= value)
        .unwrap_or(10.0 * power)
}

impl Report {
    pub fn render_html(&self) -> String {
        let mut page = String::new();
        self.write_page(&mut page).expect("writing to a string cannot fail");
        page
    }

    fn write_page(&self, page: &mut String) -> Result {
        let title = escape_html(&self.workload);
        write!(
            page,
            "<!doctype html><meta charset=utf-8><title>{title}</title><style>{STYLE}</style>"
        )?;
        write!(page, "<h1>{title}</h1><p>{}</p>", escape_html(&self.format_summary()))?;
        page.push_str(
            "<p>Seconds of the measured period. Shaded: events. Red bars: degraded seconds. Dashed: a new leader.</p><main>",
        );
        for (title, lines) in PANELS {
            self.write_panel(page, title, lines)?;
        }
        write!(page, "</main><pre>{}</pre>", escape_html(&self.to_string()))
    }

    fn write_panel(&self, page: &mut String, title: &str, lines: &[Line]) -> Result {
        let values = lines.iter().flat_map(|(_, get_value)| self.series.iter().map(get_value));
        let value_step =
            round_up_step(values.filter(|value| value.is_finite()).fold(0.0, f64::max) / 4.0);
        let get_y = |value: f64| HEIGHT * (1.0 - value / (4.0 * value_step)).max(0.0);
        write!(page, "<figure><figcaption><b>{title}</b>")?;
        for ((name, _), color) in lines.iter().zip(COLORS) {
            write!(page, "<span style='color:{color}'>&#9644; {name}</span>")?;
        }
        write!(
            page,
            "</figcaption><svg role=img viewBox='-60 -16 {} {}'>",
            WIDTH + 76.0,
            HEIGHT + 36.0
        )?;
        self.write_time_axis(page)?;
        for value in (0..=4).map(|index| f64::from(index) * value_step) {
            let (y, label) = (get_y(value), format_number(value));
            write!(
                page,
                "<path d='M0 {y}H{WIDTH}' stroke='#ddd'/><text x=-6 y={} text-anchor=end>{label}</text>",
                y + 4.0
            )?;
        }
        for ((_, get_value), color) in lines.iter().zip(COLORS) {
            page.push_str("<polyline points='");
            for point in self.series.iter().filter(|point| !get_value(point).is_nan()) {
                write!(
                    page,
                    "{:.1},{:.1} ",
                    self.get_x(point.time_s as f64 + 0.5),
                    get_y(get_value(point))
                )?;
            }
            write!(page, "' fill=none stroke='{color}' stroke-width='1.5'/>")?;
        }
        page.write_str("</svg></figure>")
    }

    fn get_x(&self, time_s: f64) -> f64 {
        WIDTH * time_s / self.series.len() as f64
    }

    fn write_time_axis(&self, page: &mut String) -> Result {
        for event in &self.events {
            let (x, action) = (self.get_x(event.start_s), event.action);
            let width = (self.get_x(event.end_s) - x).max(2.0);
            write!(
                page,
                "<rect x={x} width={width} height={HEIGHT} fill='#e69f00' opacity='0.2'/><text x={x} y=-4>{action:?}</text>"
            )?;
        }
        for point in self.series.iter().filter(|point| point.is_degraded) {
            let (x, width) = (self.get_x(point.time_s as f64), self.get_x(1.0).max(1.0));
            write!(page, "<rect class=degraded x={x} width={width} height={HEIGHT} />")?;
        }
        let leaders: Vec<_> =
            self.series.iter().filter_map(|point| Some((point.time_s, point.leader_id?))).collect();
        for pair in leaders.windows(2).filter(|pair| pair[0].1 != pair[1].1) {
            let x = self.get_x(pair[1].0 as f64 + 0.5);
            write!(page, "<path d='M{x} 0V{HEIGHT}' stroke='#555' stroke-dasharray='4'/>")?;
        }
        let time_step_s = round_up_step(self.series.len() as f64 / 8.0).max(1.0) as usize;
        for time_s in (0..=self.series.len()).step_by(time_step_s) {
            write!(
                page,
                "<text x={} y={} text-anchor=middle>{time_s}</text>",
                self.get_x(time_s as f64),
                HEIGHT + 16.0
            )?;
        }
        Ok(())
    }
}
