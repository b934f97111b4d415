/**
 * The banks of a chaos run, which record each call that they take.
 *
 * <p>Always true here: a call's record is saved in the turn that takes it, so a turn that is lost leaves none.
 */
package dev.vatline.bench.chaos.program;
