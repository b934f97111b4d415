package dev.vatline.client;

/**
 * Where a service's call stands. Every attempt of one call has the same position.
 *
 * @param number higher than that of every earlier call of the lane. The numbers have gaps.
 */
public record LanePosition(String lane, long number) {}
