// Small helpers for making elements and writing figures. Text never passes through innerHTML.

export const $ = (selector, within = document) => within.querySelector(selector);

/** `kind` is a tag with classes, such as "p.note". */
export function make(kind, ...children) {
  const [tag, ...classes] = kind.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children);
  return element;
}

/** Sets CSS variables. */
export function styled(element, variables) {
  for (const [name, value] of Object.entries(variables)) element.style.setProperty(`--${name}`, value);
  return element;
}

export function facts(object) {
  const rows = Object.entries(object).flatMap(([name, value]) => [make("dt", name), make("dd", value)]);
  return make("dl.facts", ...rows);
}

/** Keeps the elements that are there, so that what has the pointer or the focus stays. */
export function resize(parent, length, create) {
  while (parent.children.length > length) parent.lastElementChild.remove();
  while (parent.children.length < length) parent.append(create());
  return [...parent.children];
}

export const sum = (items, figure) => items.reduce((total, item) => total + figure(item), 0);

export const whole = new Intl.NumberFormat("en").format;
export const money = (amount, asset) => `${whole(BigInt(amount))} ${asset ?? ""}`.trimEnd();
export const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const millis = (ms) => (ms === null ? "–" : `${ms < 10 ? +ms.toFixed(1) : whole(Math.round(ms))} ms`);
export const words = (code) => code.replaceAll("_", " ");
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log2(count || 1) / 10));
  return `${+(count / 1024 ** power).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
