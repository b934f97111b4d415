/** The clients of a chaos run, and the check of what they saw. */
package dev.vatline.bench.chaos.load;
