package dev.vatline.runtime.program;

/**
 * Something static that could change.
 *
 * @param subject the full name of its field, method or class
 */
record Finding(String subject, String text) {}
