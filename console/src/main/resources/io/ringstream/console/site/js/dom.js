// The only place where elements are made. Strings become text nodes, and nothing is ever parsed.

/** `tag` may carry classes, as in "td.number". Attributes such as `onclick` become listeners. */
export function el(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  return furnish(document.createElement(name), classes, attributes, children);
}

export function svg(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  return furnish(element, classes, attributes, children);
}

export function fill(parent, ...children) {
  parent.replaceChildren(...nodes(children));
}

/**
 * Like `fill`, but keeps what has not changed, so that a live view takes away neither the focus
 * nor a selection. A kept button keeps its listener, so its `aria-label` must say what it acts on.
 */
export function patch(parent, ...children) {
  const fresh = nodes(children);
  fresh.forEach((next, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(next);
    else if (isSameShell(old, next)) patch(old, ...next.childNodes);
    else if (!old.isEqualNode(next)) old.replaceWith(next);
  });
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
}

function isSameShell(a, b) {
  return (
    a instanceof Element &&
    a.nodeName === b.nodeName &&
    a.attributes.length === b.attributes.length &&
    [...a.attributes].every(({ name, value }) => b.getAttribute(name) === value)
  );
}

function furnish(element, classes, attributes, children) {
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (isAbsent(value)) continue;
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name.startsWith("--")) element.style.setProperty(name, value);
    else element.setAttribute(name, value === true ? "" : value);
  }
  if (classes.length > 0) element.classList.add(...classes);
  element.append(...nodes(children));
  return element;
}

function nodes(children) {
  return children
    .flat(Infinity)
    .filter((child) => !isAbsent(child))
    .map((child) => (child instanceof Node ? child : document.createTextNode(child)));
}

function isAbsent(value) {
  return value === null || value === undefined || value === false;
}
