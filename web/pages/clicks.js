/** A double click whose first half opens or closes a dialog must not also press what that puts under the pointer. */
export function keepDoubleClicksInOneDialog() {
  /** @type {Element | null} */
  let begunIn = null;
  /** @param {MouseEvent} event */
  const check = (event) => {
    const dialog = event.target instanceof Element ? event.target.closest("dialog") : null;
    if (event.detail <= 1) begunIn = dialog;
    if (dialog === begunIn) return;
    event.preventDefault();
    event.stopPropagation();
  };
  // The press would move the focus.
  for (const type of /** @type {const} */ (["mousedown", "click"])) addEventListener(type, check, { capture: true });
}
