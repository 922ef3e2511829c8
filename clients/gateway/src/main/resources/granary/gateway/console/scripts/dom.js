/** The only way that the console makes markup. Strings become text nodes, so nothing from outside is ever parsed. */

/** `h('td.number', {title}, ...children)`. The attributes may be left out; children may be nested, null or false. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split('.');
  return dress(document.createElement(tag), classes, rest);
}

export function svg(selector, ...rest) {
  const [tag, ...classes] = selector.split('.');
  return dress(document.createElementNS('http://www.w3.org/2000/svg', tag), classes, rest);
}

export function fill(element, ...children) {
  element.replaceChildren(...present(children));
}

/** As `fill`, for what changes by itself. It holds still while the keyboard is in it, or a link is being pointed at. */
export function refresh(element, ...children) {
  const fresh = element.cloneNode();
  fill(fresh, children);
  if (!fresh.isEqualNode(element) && !element.querySelector(':focus-visible, a:hover')) {
    element.replaceChildren(...fresh.childNodes);
  }
}

function dress(element, classes, rest) {
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value !== undefined) element.setAttribute(name, value);
  }
  fill(element, rest);
  return element;
}

function present(children) {
  return children.flat(Infinity).filter((child) => child !== null && child !== undefined && child !== false);
}
