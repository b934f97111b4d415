/** How benchmarks call a local cluster's web port. */
package dev.vatline.bench.web;
