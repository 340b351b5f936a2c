/** When the control that has the keyboard's focus goes, the focus stays in its part of the page. It takes no other control, which a second press would work. */
export function keepFocus() {
  /** @type {HTMLElement[]} the focused element, and then its ancestors */
  let path = [];
  const isGone = (/** @type {HTMLElement} */ element) => !element.isConnected || element.closest("[hidden], :disabled") !== null;
  addEventListener("focusin", (event) => (path = event.composedPath().filter((target) => target instanceof HTMLElement)));
  new MutationObserver(() => {
    const [focused, ...around] = path;
    if (!focused || !isGone(focused)) return;
    path = [];
    const part = around.find((element) => element.matches("[tabindex='-1']") && !isGone(element));
    (part ?? document.getElementById(document.body.dataset.view === "lobby" ? "lobby" : "grid"))?.focus({ preventScroll: true });
  }).observe(document.body, { subtree: true, childList: true, attributeFilter: ["hidden", "disabled"] });
}
