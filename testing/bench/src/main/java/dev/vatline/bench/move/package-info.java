/**
 * What moving a large, busy vat costs its callers and its neighbours.
 *
 * <p>Always true here: each row counts the calls that have written it, so a lost or repeated call shows.
 */
package dev.vatline.bench.move;
