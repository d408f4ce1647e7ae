// Polls status.json. Its counters are totals, so rates come from two consecutive samples.
const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_CONFLICT_ROWS = 10;

function formatNumber(value, fractionDigits = 0) {
  const options = { minimumFractionDigits: fractionDigits, maximumFractionDigits: fractionDigits };
  return Number.isFinite(value) ? value.toLocaleString("en-US", options) : "–";
}

// Table names and details are assigned only as text, never as markup.
function createCell(text, className = "") {
  return Object.assign(document.createElement("td"), { textContent: text, className });
}

function fillTable(id, rows) {
  const body = document.querySelector(`#${id} tbody`);
  body.replaceChildren();
  rows.forEach((cells) => body.insertRow().append(...cells));
}

function fillNodeTable(id, nodes, formatColumns) {
  fillTable(id, nodes.map((node) => [
    createCell(node.id),
    createCell(node.detail ? `${node.state}: ${node.detail}` : node.state, node.state),
    ...formatColumns(node).map((text) => createCell(text)),
  ]));
}

function setText(id, text, className = "") {
  Object.assign(document.getElementById(id), { textContent: text, className });
}

// NaN if either value is unknown.
function subtract(left, right) {
  return (left ?? NaN) - (right ?? NaN);
}

// Skips dispatchers that were unreachable or restarted between the samples.
function sumIncrease(dispatchers, previous, key) {
  const increases = dispatchers
    .map((node) => [node, previous?.nodes.find(({ id, pid }) => id === node.id && pid === node.pid)])
    .map(([node, earlier]) => subtract(node[key], earlier?.[key]))
    .filter((increase) => increase >= 0);
  return increases.length === 0 ? NaN : increases.reduce((left, right) => left + right);
}

function formatTraffic(dispatchers, previous, elapsedSeconds) {
  const getIncrease = (key) => sumIncrease(dispatchers, previous, key);
  return [
    formatNumber(getIncrease("transaction_count") / elapsedSeconds),
    formatNumber((1000 * getIncrease("start_delay_seconds")) / getIncrease("start_count"), 2),
  ];
}

function renderConflicts(dispatchers) {
  const totals = new Map();
  for (const [table, count] of dispatchers.flatMap((node) => Object.entries(node.conflicts_by_table ?? {}))) {
    totals.set(table, (totals.get(table) ?? 0) + count);
  }
  const ranked = [...totals].sort((left, right) => right[1] - left[1]).slice(0, MAX_CONFLICT_ROWS);
  const rows = ranked.map(([table, count]) => [createCell(table), createCell(formatNumber(count))]);
  fillTable("conflicts", rows.length > 0 ? rows : [[createCell("No conflicts"), createCell("")]]);
}

function renderSummary(status) {
  const upCount = status.nodes.filter((node) => node.state === "up").length;
  const text = `${upCount} of ${status.nodes.length} nodes are up`;
  if (status.committed_version === null) {
    setText("summary", `No certifier quorum; ${text}`, "unreachable");
  } else {
    setText("summary", text, upCount === status.nodes.length ? "up" : "recovering");
  }
}

function renderStatus(status, previous) {
  const selectNodes = (role) => status.nodes.filter((node) => node.role === role);
  const dispatchers = selectNodes("dispatcher");
  const elapsedSeconds = subtract(status.sample_time_ms, previous?.sample_time_ms) / 1000;
  const [throughput, startDelay] = formatTraffic(dispatchers, previous, elapsedSeconds);
  const updateCount = subtract(status.committed_version, previous?.committed_version);
  // committed_version is sampled a round trip later than the nodes, which would add a false lag.
  const newestVersion = Math.max(...status.nodes.map((node) => node.applied_version ?? 0));
  renderSummary(status);
  setText("throughput", throughput);
  setText("update-rate", formatNumber(updateCount / elapsedSeconds));
  setText("start-delay", startDelay);
  setText("committed-version", formatNumber(status.committed_version));
  fillNodeTable("replicas", selectNodes("replica"), (node) => [
    formatNumber(node.applied_version),
    formatNumber(subtract(newestVersion, node.applied_version)),
  ]);
  fillNodeTable("dispatchers", dispatchers, (node) => formatTraffic([node], previous, elapsedSeconds));
  fillNodeTable("certifiers", selectNodes("certifier"), (node) => [
    formatNumber(node.applied_version),
    node.leader ? "leader" : "",
  ]);
  renderConflicts(dispatchers);
}

async function pollStatus(previous) {
  let status;
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    status = await response.json();
    renderStatus(status, previous);
  } catch {
    setText("summary", "This node does not answer, so the figures are out of date. Every node serves this page.", "unreachable");
  }
  document.querySelector("main").classList.toggle("stale", status === undefined);
  setTimeout(pollStatus, POLL_INTERVAL_MS, status);
}

pollStatus();
