package dev.vatline.values.directory;

import java.util.List;

/**
 * How a jar is to become a {@link Trial}.
 *
 * @param vats take the place of those of an earlier trial
 * @param onlyChecks whether nothing is to change
 */
public record TrialRequest(List<String> vats, FrontDesk.Intent intent, DeployOptions options, boolean onlyChecks) {}
