// Polls status.json and renders it. Names and details are assigned only as text, never as markup.
const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_CONFLICT_ROWS = 10;
const BAR_COUNT = 60;
const CHART_TOP = 16;
const CHART_BOTTOM = 74;
const HEADLINES = { ok: "Serving normally", degraded: "Degraded", outage: "Outage" };

function formatNumber(value) {
  const maximumFractionDigits = Math.abs(value) < 10 ? 1 : 0;
  return Number.isFinite(value) ? value.toLocaleString("en-US", { maximumFractionDigits }) : "–";
}

// The value is the upper bound of a histogram's bucket.
function formatLatency(milliseconds) {
  return Number.isFinite(milliseconds) ? `≤\u00a0${formatNumber(milliseconds)}\u00a0ms` : "–";
}

// A line must not end at the hyphen of a node's id.
function protectIds(text) {
  return text.split(/(\w+-\d+)/).map((part, index) =>
    index % 2 === 0 ? part : Object.assign(document.createElement("span"), { textContent: part, className: "id" }));
}

function createElement(tag, text, className = "") {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...protectIds(text));
  return element;
}

function setText(id, text) {
  document.getElementById(id).replaceChildren(...protectIds(text));
}

// Keeps an unchanged element, so that a tap on its link or a selection of its text is not lost.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.children[index];
    if (previous === undefined) {
      parent.append(child);
    } else if (previous.tagName === "TR") {
      updateChildren(previous, [...child.children]);
    } else if (!previous.isEqualNode(child)) {
      previous.replaceWith(child);
    }
  });
  [...parent.children].slice(children.length).forEach((extra) => extra.remove());
}

function createNodeLink(node) {
  const host = node.host.includes(":") ? `[${node.host}]` : node.host;
  return Object.assign(createElement("a", node.id), { href: `${location.protocol}//${host}:${node.http_port}/` });
}

// Each row is a pair of its leading cells and its formatted values.
function fillTable(id, rows) {
  const headings = document.querySelectorAll(`#${id} th`);
  updateChildren(document.querySelector(`#${id} tbody`), rows.map(([cells, values]) => {
    const row = document.createElement("tr");
    row.append(...cells);
    for (const value of values) {
      const cell = createElement("td", value, "value");
      cell.dataset.label = headings[row.children.length].textContent;
      row.append(cell);
    }
    return row;
  }));
}

function fillNodeTable(id, nodes, formatValues) {
  fillTable(id, nodes.map((node) => {
    const name = document.createElement("td");
    name.append(createNodeLink(node));
    const details = [node.detail, node.low_disk ? "low on disk space" : ""].filter(Boolean).join("; ");
    const className = node.state === "up" && node.low_disk ? "recovering" : node.state;
    return [[name, createElement("td", details ? `${node.state}: ${details}` : node.state, className)], formatValues(node)];
  }));
}

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.textContent = text;
  return element;
}

// The history starts with the newest interval, which is drawn at the right.
function drawChart(id, history, key, formatValue) {
  const maximum = Math.max(0, ...history.map((interval) => interval[key] ?? 0));
  const bars = history.flatMap((interval, age) => {
    const height = Math.max(1, ((CHART_BOTTOM - CHART_TOP) * interval[key]) / maximum);
    return interval[key] > 0 ? [createSvgElement("rect", {
      x: `${(100 * (BAR_COUNT - 1 - age)) / BAR_COUNT}%`,
      width: `${80 / BAR_COUNT}%`,
      y: CHART_BOTTOM - height,
      height,
      class: interval.partial ? "partial" : "",
    })] : [];
  });
  document.getElementById(id).replaceChildren(
    ...bars,
    createSvgElement("line", { x1: 0, x2: "100%", y1: CHART_BOTTOM, y2: CHART_BOTTOM }),
    createSvgElement("text", { x: 0, y: CHART_TOP - 4 }, maximum > 0 ? `peak ${formatValue(maximum)}` : ""),
    createSvgElement("text", { x: 0, y: CHART_BOTTOM + 13 }, "5 min ago"),
    createSvgElement("text", { x: "100%", y: CHART_BOTTOM + 13, "text-anchor": "end" }, "now"),
  );
}

function renderHeader(level, summary, problems, linkedNodes) {
  document.title = `${summary} – lazyrep`;
  document.getElementById("health").className = level;
  setText("summary", summary);
  updateChildren(document.getElementById("problems"), problems.map((problem) => createElement("li", problem)));
  updateChildren(document.getElementById("other-nodes"), linkedNodes.map(createNodeLink));
}

function renderTraffic({ traffic, history, missing_dispatchers: missingIds }) {
  document.getElementById("partial").hidden = missingIds.length === 0;
  setText("partial", `The figures are partial: they lack ${missingIds.join(", ")}.`);
  setText("commits", formatNumber(traffic?.commits_per_second));
  setText("updates", `of which updates: ${formatNumber(traffic?.updates_per_second)}`);
  setText("errors", formatNumber(traffic?.errors_per_second));
  setText("error-kinds", Object.entries(traffic?.errors_per_second_by_sqlstate ?? {})
    .filter(([, rate]) => rate > 0)
    .map(([sqlState, rate]) => `${sqlState}:\u00a0${formatNumber(rate)}`)
    .join(" · "));
  setText("p99", formatLatency(traffic?.p99_ms));
  setText("start-delay", `mean start delay (ms): ${formatNumber(traffic?.start_delay_ms)}`);
  drawChart("commit-chart", history, "commits_per_second", formatNumber);
  drawChart("error-chart", history, "errors_per_second", formatNumber);
  drawChart("p99-chart", history, "p99_ms", formatLatency);
}

function renderConflicts({ conflicts, history }) {
  document.getElementById("partial-conflicts").hidden =
    history.length >= BAR_COUNT && !history.some((interval) => interval.partial);
  const rows = conflicts.slice(0, MAX_CONFLICT_ROWS).map((row) => [
    [createElement("td", row.table || "No known table, such as after a replica's failure")],
    [row.last_minute, row.retried_last_minute, row.total].map(formatNumber),
  ]);
  if (conflicts.length > MAX_CONFLICT_ROWS) {
    rows.push([[createElement("td", `and ${conflicts.length - MAX_CONFLICT_ROWS} more in status.json`)], []]);
  }
  fillTable("conflicts", rows.length > 0 ? rows : [[[createElement("td", "None")], []]]);
}

function renderLeases(home) {
  setText("home", home === null ? "Leased tables" : `Leased tables of the home ${home.replica}, epoch ${home.epoch}`);
  const rows = (home?.leased_tables ?? []).map(({ table, brief, statement }) => [
    [createElement("td", `${table === "*" ? "All tables" : table}${brief ? " (brief)" : ""}`), createElement("td", statement || "–")],
    [],
  ]);
  fillTable("leases", rows.length > 0 ? rows : [[[createElement("td", "None")], []]]);
}

function renderNodes(nodes) {
  const selectNodes = (role) => nodes.filter((node) => node.role === role);
  // committed_version is sampled a round trip later than the nodes, which would add a false lag.
  const newestVersion = Math.max(...nodes.map((node) => node.applied_version ?? 0));
  fillNodeTable("replicas", selectNodes("replica"), (node) =>
    [node.applied_version, newestVersion - (node.applied_version ?? NaN)].map(formatNumber));
  fillNodeTable("dispatchers", selectNodes("dispatcher"), ({ traffic }) =>
    [formatNumber(traffic?.commits_per_second), formatNumber(traffic?.errors_per_second), formatLatency(traffic?.p99_ms)]);
  fillNodeTable("certifiers", selectNodes("certifier"), (node) =>
    [formatNumber(node.applied_version), node.leader ? "leader" : node.state === "up" ? "follower" : "–"]);

  const releases = [...new Set(nodes.map((node) => node.release).filter(Boolean))];
  const listIds = (release) => nodes.filter((node) => node.release === release).map((node) => node.id).join(", ");
  setText("releases", releases.map((release) => `lazyrep ${release}${releases.length > 1 ? `: ${listIds(release)}` : ""}`).join("\n"));
}

function renderStatus(status) {
  const upCount = status.nodes.filter((node) => node.state === "up").length;
  renderHeader(status.health, `${HEADLINES[status.health]}: ${upCount} of ${status.nodes.length} nodes are up`, status.problems, []);
  renderTraffic(status);
  renderConflicts(status);
  renderLeases(status.home);
  renderNodes(status.nodes);
}

function renderDisconnection(latest) {
  const otherNodes = (latest?.status.nodes ?? [])
    .filter((node) => node.state !== "unreachable" && createNodeLink(node).host !== location.host);
  const detail = latest === undefined
    ? "Every node serves this page."
    : `The figures are those of ${latest.time.toLocaleTimeString()}. Open this page on another node:`;
  renderHeader("outage", "This node does not answer", [detail], otherNodes);
}

async function pollStatus(latest) {
  const status = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => undefined);
  setTimeout(pollStatus, POLL_INTERVAL_MS, status === undefined ? latest : { status, time: new Date() });
  document.querySelector("main").classList.toggle("stale", status === undefined);
  if (status === undefined) {
    renderDisconnection(latest);
  } else {
    renderStatus(status);
  }
}

pollStatus();
