// Runs in a console page whose canvas has a fold, and returns milliseconds. See ConsoleBenchmark.
async () => {
  const $ = (selector) => document.querySelector(selector);
  const frame = () => new Promise(requestAnimationFrame);
  const rest = () => new Promise((resolve) => setTimeout(resolve, 1500));
  while (!$(".drawing:not([aria-busy]) .canvas")?.cytoscape.container()) await frame();
  const cy = $(".canvas").cytoscape;
  const results = {};

  /** The time from the action until its result has been painted, and the longest frame in it. */
  const step = async (title, action) => {
    await rest();
    const start = performance.now();
    let [last, longest] = [start, 0];
    const timeFrame = async () => {
      await frame();
      longest = Math.max(longest, performance.now() - last);
      last = performance.now();
    };
    action();
    do await timeFrame();
    while ($(".drawing[aria-busy]"));
    await timeFrame();
    results[`${title}, in all and longest frame`] = [last - start, longest].map(Math.round);
  };
  const pick = (node) => {
    cy.$(":selected").unselect();
    node.select();
  };
  const frames = async (title, move) => {
    await rest();
    const times = [];
    for (let index = 0, last = await frame(); index < 60; index++) {
      move(index);
      await frame();
      times.push(-last + (last = performance.now()));
    }
    times.sort((a, b) => a - b);
    results[`${title}, median and 95th percentile frame`] = [30, 57].map((at) =>
      Math.round(times[at]),
    );
  };
  const box = cy.container().getBoundingClientRect();
  const send = (Type, name, right, more) =>
    $(".canvas canvas").dispatchEvent(
      new Type(name, { clientX: box.x + 3 + right, clientY: box.y + 3, bubbles: true, ...more }),
    );
  const pan = async (title) => {
    const before = cy.pan().x;
    const held = { buttons: 1 };
    cy.nodes().panify();
    send(MouseEvent, "mousedown", 0, held);
    await frames(title, (index) => send(MouseEvent, "mousemove", 10 + 3 * index, held));
    send(MouseEvent, "mouseup", 190);
    cy.nodes().unpanify();
    if (cy.pan().x - before < 100) throw new Error("The canvas did not move.");
  };

  pick(cy.$(".fold")[0]);
  await step("unfold", () => $("#unfold").click());
  results.drawn = `${cy.nodes().length} nodes, ${cy.edges().length} edges`;
  $("[aria-label='Show all']").click();
  await pan("pan with all in view");
  const zoomed = cy.zoom();
  await frames("zoom", () => send(WheelEvent, "wheel", box.width / 2, { deltaY: -12 }));
  if (cy.zoom() <= zoomed) throw new Error("The canvas did not zoom.");
  cy.zoom(1).center(cy.nodes()[1000]);
  await pan("pan at reading size");
  await step("pick", () => pick(cy.nodes().not(".open, .fold")[1000]));
  await step("pin", () => $("#pin").click());
  await step("hide", () => $("#hide").click());
  await step("undo", () => $("#undo").click());
  await step("undo the pin", () => $("#undo").click());
  await step("fold again", () => $("#undo").click());
  return JSON.stringify(results, null, 1).replace(/\[\s+(\d+),\s+(\d+)\s+\]/g, "[$1, $2]");
};
