/** The benchmarks' commands. */
package dev.vatline.cli.bench;
