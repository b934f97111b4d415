/**
 * How benchmarks call a local cluster's web port.
 *
 * <p>Always true here: calls go over kept connections, so a figure includes no handshake but the first.
 */
package dev.vatline.bench.web;
