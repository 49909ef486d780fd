// Moves the canvas's view after a step. It works from the layout's places and not from the drawn
// elements, so that the view is settled before the first of them is drawn.
import { zoomToFit } from "../look/drawing.js";
import { boxAround } from "./layout.js";

/** Below this, names cannot be read, so the view moves instead of showing all. */
const LEAST_USEFUL_ZOOM = 0.65;
const MARGIN = 16;

/** Shows all `places` if they can be read. Otherwise it shows `focus` and what hangs from it. */
export function reveal(cy, places, focus, isFirst) {
  const all = boxAround(places);
  if (zoomToFit(cy, all) >= LEAST_USEFUL_ZOOM) {
    if (isFirst || !isInView(cy, all) || cy.zoom() < LEAST_USEFUL_ZOOM) {
      cy.zoom(zoomToFit(cy, all));
      const [x, y] = [all.x1 + all.w / 2, all.y1 + all.h / 2].map((it) => it * cy.zoom());
      cy.pan({ x: cy.width() / 2 - x, y: cy.height() / 2 - y });
    }
  } else if (focus) {
    const near = boxAround([focus, ...focus.children]);
    const level = isFirst ? 0 : zoomToFit(cy, near);
    cy.zoom({ level: Math.min(cy.zoom(), Math.max(LEAST_USEFUL_ZOOM, level)), position: focus });
    [all, near, boxAround([focus])].slice(isFirst ? 0 : 1).forEach((box) => panTo(cy, box));
  }
}

function isInView(cy, box) {
  const view = cy.extent();
  return box.x1 >= view.x1 && box.x2 <= view.x2 && box.y1 >= view.y1 && box.y2 <= view.y2;
}

/** Pans by the least distance that shows the whole box, or that fills the view with a larger one. */
function panTo(cy, box) {
  const [view, zoom] = [cy.extent(), cy.zoom()];
  const shift = (low, high) => {
    const ends = [(view[low] - box[low]) * zoom + MARGIN, (view[high] - box[high]) * zoom - MARGIN];
    return Math.max(Math.min(...ends), Math.min(0, Math.max(...ends)));
  };
  cy.panBy({ x: shift("x1", "x2"), y: shift("y1", "y2") });
}
