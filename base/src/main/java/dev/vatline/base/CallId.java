package dev.vatline.base;

/**
 * What a client knows a call by, however often it is delivered.
 *
 * @param prefix the random bits that its kernel was opened with, or zero in a call from format 3 or before
 */
public record CallId(long prefix, long name) {}
