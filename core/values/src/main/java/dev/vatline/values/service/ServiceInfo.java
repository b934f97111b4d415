package dev.vatline.values.service;

/**
 * A service, as an operator sees it.
 *
 * @param waiting the calls with no answer, among which are those that are {@code running}
 * @param oldestMillis the age of the oldest
 * @param trouble why that one has no answer, or empty
 */
public record ServiceInfo(
        String name, ServicePolicy policy, long waiting, int running, long oldestMillis, String trouble) {}
