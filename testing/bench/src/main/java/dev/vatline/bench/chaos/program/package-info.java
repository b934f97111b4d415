/** The banks of a chaos run, which record each call that they take. */
package dev.vatline.bench.chaos.program;
