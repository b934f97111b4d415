package dev.vatline.node.migration;

import dev.vatline.node.metadata.Labels;
import dev.vatline.runtime.program.Vouches;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What an operator must know of a program or a vat that an earlier release left.
 *
 * @param vouch the word by which the operator can answer it. The raise of the cluster's version waits for those that have one.
 * @param stopsInstalling whether turns would be parked, so that it must be mended before a node gets this release
 */
record Concern(String text, Optional<String> vouch, boolean stopsInstalling) {
    /** A program's names must not steer a terminal. */
    Concern {
        text = text.lines().map(Labels::harmless).collect(Collectors.joining("\n"));
    }

    static Concern note(String text) {
        return new Concern(text, Optional.empty(), false);
    }

    static Concern beforeInstalling(String text) {
        return new Concern(text, Optional.empty(), true);
    }

    /** @param ifTrue what the vouch says, as a clause that starts with "if" */
    static Concern beforeRaising(String text, String ifTrue, Vouches.Claim claim, String subject) {
        return new Concern(
                "%s%nThe raise to version 6 waits for this: %s, use %s".formatted(text, ifTrue, claim.option(subject)),
                Optional.of(claim.word(subject)),
                false);
    }
}
