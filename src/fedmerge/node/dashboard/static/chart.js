// A line chart across versions, as SVG.

import { createElement, createSvgElement, createText } from "./elements.js";
import { MAX_DIGIT_COUNT, formatNumber } from "./format.js";

const [WIDTH, HEIGHT] = [372, 170];
const [RIGHT, TOP, BOTTOM] = [WIDTH - 4, 8, HEIGHT - 24];
const CHARACTER_WIDTH = 7;
const MAX_VERSION_LABEL_COUNT = 8;
const MAX_MARKER_COUNT = 40;
const MIN_LOGARITHMIC_RATIO = 30;
const MIN_RELATIVE_SPAN = 10 ** (2 - MAX_DIGIT_COUNT);

/** Return 1, 2 or 5 times a power of ten: the smallest such step that divides `span` into `count` parts. */
function computeTickStep(span, count) {
  const magnitude = 10 ** Math.floor(Math.log10(span / count));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude * count >= span * (1 - 1e-9));
}

function createAxis(values, allowsLogarithm) {
  const isLogarithmic =
    allowsLogarithm && Math.min(...values) > 0 && Math.max(...values) > MIN_LOGARITHMIC_RATIO * Math.min(...values);
  const transform = isLogarithmic ? Math.log10 : Number;
  const [low, high] = [Math.min(...values), Math.max(...values)].map(transform);
  const span = high > low ? Math.max(high - low, MIN_RELATIVE_SPAN * Math.abs(high)) : Math.abs(high) || 1;
  const step = Math.max(isLogarithmic ? 1 : 0, computeTickStep(span, 5));
  // The axis of a constant extends toward zero, so that no fraction gets a tick below 0 or above 1.
  const last = Math.ceil(high / step - 1e-9) || (low < 0 ? 0 : 1);
  const first = Math.min(Math.floor(low / step + 1e-9), last - 1);
  const stepCount = last - first;
  const ticks = Array.from({ length: stepCount + 1 }, (_, index) => (first + index) * step);
  return {
    isLogarithmic,
    ticks: isLogarithmic ? ticks.map((exponent) => 10 ** exponent) : ticks,
    getY: (value) => BOTTOM - ((transform(value) / step - first) / stepCount) * (BOTTOM - TOP),
  };
}

function drawSeries({ className, values }, getX, getY) {
  const isPresent = (index) => values[index] != null;
  const indices = [...values.keys()].filter(isPresent);
  const path = indices.map((index) => `${isPresent(index - 1) ? "L" : "M"}${getX(index)},${getY(values[index])}`);
  const needsMarker = (index) => values.length <= MAX_MARKER_COUNT || !isPresent(index - 1) || !isPresent(index + 1);
  const markers = indices
    .filter(needsMarker)
    .map((index) => createSvgElement("circle", { cx: getX(index), cy: getY(values[index]), r: 3 }));
  return createSvgElement("g", { class: `series ${className}` }, createSvgElement("path", { d: path.join("") }), markers);
}

/**
 * `versions` is a list of `{number, mark}`. An optional `mark`, `{label, className, text}`, shades the column.
 * `series` is a list of `{label, className, values}`, with one value or null per entry of `versions`.
 * The vertical axis covers all values and `includedValues`.
 */
export function createChart({ title, versions, series, formatValue, isFraction, includedValues = [], allowsLogarithm }) {
  const values = series.flatMap((entry) => entry.values).filter((value) => value != null);
  let axis = createAxis(values, allowsLogarithm);
  if (!axis.isLogarithmic) axis = createAxis([...values, ...includedValues], false);
  const tickLabels = axis.ticks.map((tick) =>
    isFraction ? `${formatNumber(100 * tick, MAX_DIGIT_COUNT)}%` : formatNumber(tick, MAX_DIGIT_COUNT),
  );
  const left = 10 + CHARACTER_WIDTH * Math.max(...tickLabels.map((label) => label.length));
  const columnWidth = (RIGHT - left) / versions.length;
  const getX = (index) => left + (index + 0.5) * columnWidth;
  const labelStep = Math.max(1, computeTickStep(versions.length, MAX_VERSION_LABEL_COUNT));

  const gridLines = axis.ticks.map((tick, index) => [
    createSvgElement("line", { x1: left, x2: RIGHT, y1: axis.getY(tick), y2: axis.getY(tick) }),
    createSvgElement("text", { class: "tick", x: left - 6, y: axis.getY(tick) + 4, "text-anchor": "end" }, tickLabels[index]),
  ]);
  const columns = versions.map(({ number, mark }, index) => {
    const lines = series.map((entry) => `${entry.label}: ${formatValue(entry.values[index])}`);
    const tooltip = createSvgElement("title", {}, [`Version ${number}`, mark?.text, ...lines].filter(Boolean).join("\n"));
    const area = { x: left + index * columnWidth, y: TOP, width: columnWidth, height: BOTTOM - TOP };
    const label = { x: getX(index), y: HEIGHT - 6, "text-anchor": "middle" };
    return [
      createSvgElement("rect", { class: mark?.className ?? "", ...area }, tooltip),
      (versions.length - 1 - index) % labelStep === 0 && createSvgElement("text", label, `v${number}`),
    ];
  });
  const plots = series.map((entry) => drawSeries(entry, getX, axis.getY)).reverse();
  const attributes = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title };
  const marks = new Map(versions.filter(({ mark }) => mark).map(({ mark }) => [mark.label, mark]));
  const legend = [...series, ...marks.values()].map((entry) => createText(`key ${entry.className}`, entry.label));
  return [
    createSvgElement("svg", attributes, gridLines, columns, plots),
    createElement("div", { class: "legend" }, legend, axis.isLogarithmic && createText("muted", "Log scale")),
  ];
}
