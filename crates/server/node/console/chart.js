// A line chart of the last two minutes.

import { $, make, styled } from "./dom.js";

const SPAN_MS = 120_000;
/** Samples that are further apart than this are not joined. */
const GAP_MS = 8_000;
const MARGIN = { left: 58, right: 4, top: 8, bottom: 22 };

const color = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

export class Chart {
  #samples = [];

  /** Each of `lines` has a `label`, a `color`, and the `key` of its figure in a sample. */
  constructor(panel, format, lines) {
    Object.assign(this, { canvas: $("canvas", panel), format, lines });
    const key = (line) => styled(make("span.key", line.label), { tone: `var(--${line.color})` });
    $(".legend", panel).append(...lines.map(key));
  }

  add(sample) {
    const now = performance.now();
    this.#samples = [...this.#samples.filter(({ at }) => at >= now - SPAN_MS), { ...sample, at: now }];

    const { clientWidth: width, clientHeight: height } = this.canvas;
    Object.assign(this.canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const pen = this.canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);

    const top = roundUp(Math.max(4, ...this.#samples.flatMap((it) => this.lines.map(({ key }) => it[key]))));
    const x = (at) => width - MARGIN.right - ((now - at) / SPAN_MS) * (width - MARGIN.left - MARGIN.right);
    const y = (value) => MARGIN.top + (1 - value / top) * (height - MARGIN.top - MARGIN.bottom);
    this.#drawAxes(pen, (ago) => x(now - ago), y, top);
    for (const line of this.lines.toReversed()) this.#drawLine(pen, x, y, line);
  }

  #drawAxes(pen, xAgo, y, top) {
    Object.assign(pen, { font: "11px Inter, system-ui, sans-serif", textBaseline: "middle", textAlign: "right" });
    for (const value of [0, 1, 2, 3, 4].map((step) => (top * step) / 4)) {
      pen.fillStyle = color("line");
      pen.fillRect(xAgo(SPAN_MS), Math.round(y(value)), xAgo(0) - xAgo(SPAN_MS), 1);
      pen.fillStyle = color("faint");
      pen.fillText(this.format(value), MARGIN.left - 8, y(value));
    }
    for (let ago = 0; ago < SPAN_MS; ago += 30_000) {
      pen.textAlign = ago ? "center" : "right";
      pen.fillText(ago ? `${ago / 1000} s ago` : "now", xAgo(ago), y(0) + 15);
    }
  }

  #drawLine(pen, x, y, line) {
    Object.assign(pen, { strokeStyle: color(line.color), lineWidth: 2, lineJoin: "round", lineCap: "round" });
    pen.beginPath();
    let last = -Infinity;
    for (const { at, [line.key]: value } of this.#samples.filter((it) => it[line.key] !== null)) {
      if (at - last > GAP_MS) pen.moveTo(x(at) - 1, y(value));
      pen.lineTo(x(at), y(value));
      last = at;
    }
    pen.stroke();
  }
}

/** To a number whose quarters are round too. */
function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 1.2, 1.6, 2, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}
