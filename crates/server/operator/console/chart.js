// A line chart of the last two minutes. The page keeps the samples, and the node draws them (src/chart.rs).

import { drawChart } from "./api.js";
import { $, make, styled } from "./dom.js";

const SPAN_MS = 120_000;

function rgb(name) {
  const hex = getComputedStyle(document.body).getPropertyValue(`--${name}`);
  return hex.match(/\w\w/g).map((pair) => parseInt(pair, 16));
}

export class Chart {
  #samples = [];

  /** Each of `lines` has a `label`, a `color`, and the `key` of its figure in a sample. */
  constructor(panel, { milliseconds }, lines) {
    Object.assign(this, { plot: $(".plot", panel), milliseconds, lines });
    const key = (line) => styled(make("span.key", line.label), { tone: `var(--${line.color})` });
    $(".legend", panel).append(...lines.map(key));
  }

  async add(sample) {
    const now = performance.now();
    this.#samples = [...this.#samples.filter(({ at }) => now - at < SPAN_MS), { ...sample, at: now }];
    const lines = this.lines.map(({ key, color }) => ({
      rgb: rgb(color),
      samples: this.#samples.filter((it) => it[key] !== null).map((it) => [Math.round(now - it.at) / 1000, it[key]]),
    }));
    const size = [this.plot.clientWidth, this.plot.clientHeight];
    const svg = await drawChart({ size, milliseconds: this.milliseconds, lines });
    // If the node is in trouble, the request for its status says so. The old chart stays meanwhile.
    if (svg) this.plot.replaceChildren(svg);
  }
}
