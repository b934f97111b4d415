/** What moving a large, busy vat costs its callers and its neighbours. */
package dev.vatline.bench.move;
