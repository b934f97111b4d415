/**
 * The benchmarks' commands.
 *
 * <p>Always true here: a command only reads its options and prints the figures. The workloads and their checks are in {@code
 * dev.vatline.bench}.
 */
package dev.vatline.cli.bench;
