/** How late chains are while one fault lasts, under the peak load. */
package dev.vatline.bench.fault;
