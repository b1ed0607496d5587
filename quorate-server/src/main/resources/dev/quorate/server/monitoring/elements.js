// Builds DOM nodes. Strings only ever become text nodes, because keys and row values come from users.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children.flat());
  return element;
}

export function formatNumber(value) {
  return value.toLocaleString('en-US', { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export function createTransactionLink(transactionId) {
  const link = createElement('a', '', createElement('code', '', transactionId));
  link.href = `#${transactionId}`;
  return link;
}

/** `columns` is a list of [heading, function from a row to a cell]. Numbers are right-aligned. */
export function createTable(rows, columns, emptyText) {
  if (rows.length === 0) {
    return createElement('p', 'muted', emptyText);
  }
  const getAlignment = (cell) => (typeof cell === 'number' ? 'number' : '');
  const createCell = (cell) =>
    createElement('td', getAlignment(cell), typeof cell === 'number' ? formatNumber(cell) : cell);
  const headings = columns.map(([heading, getCell]) =>
    createElement('th', getAlignment(getCell(rows[0])), heading));
  const body = rows.map((row) =>
    createElement('tr', '', columns.map(([, getCell]) => createCell(getCell(row)))));
  return createElement('table', '', createElement('tr', '', headings), body);
}

/** Keeps unchanged content in place, so that a refresh does not clear a selection in it. */
export function showContent(elementId, ...children) {
  const current = document.getElementById(elementId);
  const next = createElement('div', '', children);
  if (next.innerHTML !== current.innerHTML) {
    current.replaceChildren(...next.childNodes);
  }
}
