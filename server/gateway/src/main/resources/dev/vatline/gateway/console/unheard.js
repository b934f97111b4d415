/** @import {Overview} from "./api.js" */
import { note } from "./dom.js";
import { counted } from "./format.js";

/**
 * The note that heads a panel of kernels' figures. It says what is missing, and claims an absence only if nothing is.
 * @param {Overview} overview
 * @param {string} subject
 * @param {string} [absence] What to say if every kernel has answered.
 */
export function noteUnheard({ kernels, servingKernels, cutOff }, subject, absence) {
  if (servingKernels === kernels) {
    return absence ? [note(absence)] : [];
  }
  const why = cutOff ? "whose leaders this node cannot reach" : "with no leader";
  return [note(`Nothing is known of ${subject} in ${counted(kernels - servingKernels, "kernel")} ${why}.`)];
}
