// Builds DOM nodes. Strings only ever become text nodes, because keys and row values come from users.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children.flat());
  return element;
}

/** `value` is null if it is unknown. */
export function formatNumber(value) {
  return value?.toLocaleString('en-US', { maximumFractionDigits: value < 10 ? 1 : 0 }) ?? '–';
}

export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleTimeString('en-GB');
}

export function createTransactionLink(transactionId) {
  const link = createElement('a', '', createElement('code', '', transactionId));
  link.href = `#${transactionId}`;
  return link;
}

/**
 * `columns` is a list of [heading, function from a row to a cell, optional class of its cells].
 * Numbers are right-aligned. On a narrow screen, each cell shows its heading from `data-heading`.
 */
export function createTable(rows, columns, emptyText) {
  if (rows.length === 0) {
    return createElement('p', 'muted', emptyText);
  }
  const isNumber = (cell) => typeof cell === 'number' || cell === null;
  const createCell = (row, [heading, getCell, className = '']) => {
    const cell = getCell(row);
    const element = isNumber(cell) ? createElement('td', 'number', formatNumber(cell)) : createElement('td', className, cell);
    element.dataset.heading = heading;
    return element;
  };
  const headings = columns.map(([heading, getCell]) =>
    createElement('th', isNumber(getCell(rows[0])) ? 'number' : '', heading));
  const body = rows.map((row) => createElement('tr', '', columns.map((column) => createCell(row, column))));
  return createElement('table', '', createElement('thead', '', createElement('tr', '', headings)), createElement('tbody', '', body));
}

/** Shows `rowCount`, unless it is 0, in the heading of a list that may need scrolling. */
export function showRowCount(elementId, rowCount) {
  document.getElementById(elementId).previousElementSibling.dataset.rowCount = rowCount || '';
}

/** Keeps unchanged content in place, so that a refresh does not clear a selection in it. */
export function showContent(elementId, ...children) {
  const current = document.getElementById(elementId);
  const next = createElement('div', '', children);
  if (next.innerHTML !== current.innerHTML) {
    current.replaceChildren(...next.childNodes);
  }
}
