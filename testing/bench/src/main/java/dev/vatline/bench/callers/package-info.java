/** How long one call takes by each way into an idle cluster of three regions. */
package dev.vatline.bench.callers;
