import { ask, describe } from "./api.js";
import { find, note } from "./dom.js";

/** @type {<T>(selector: string, path: string, draw: (answer: T) => Element[]) => Promise<void>} */
export const load = async (selector, path, draw) => {
  const reading = note("Reading the kernels…");
  find(selector).replaceChildren(reading);
  const asOf = note(`As it was at ${new Date().toLocaleTimeString()}.`);
  const content = await ask(path).then(
    (answer) => [...draw(answer), asOf],
    (error) => [note(describe(error))],
  );
  // A later question has removed the note, and then this does nothing.
  reading.replaceWith(...content);
};
