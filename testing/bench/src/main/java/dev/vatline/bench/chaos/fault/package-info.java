/** The faults of a chaos run, and their schedule. */
package dev.vatline.bench.chaos.fault;
