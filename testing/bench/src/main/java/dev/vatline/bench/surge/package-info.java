/** Measures the work done when twice the capacity is offered. */
package dev.vatline.bench.surge;
