package dev.vatline.wire;

/**
 * How far one subscriber has got in one kernel's log of a topic.
 *
 * @param next it has acknowledged all before this
 * @param trouble why its last batch failed, or empty
 */
public record ReadPosition(long next, String trouble) {}
