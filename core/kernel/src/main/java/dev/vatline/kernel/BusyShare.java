package dev.vatline.kernel;

/**
 * For how much of some period a kernel worked.
 *
 * @param inVats the part of {@code whole} that its vats took. The rest went on packets and seals, and falls little when vats leave.
 * @param stepsPerSecond its vats' turns and pieces of mail
 */
public record BusyShare(double whole, double inVats, double stepsPerSecond) {}
