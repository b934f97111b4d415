package dev.vatline.cli.cluster;

import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Rule;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Delay, jitter and loss, as options. */
final class LinkOptions {
    @Option(names = "--delay", paramLabel = "MS", description = "Delay between regions, one way.")
    private @Nullable Double delayMillis;

    @Option(names = "--jitter", paramLabel = "MS", description = "Up to this much more delay, at random.")
    private @Nullable Double jitterMillis;

    @Option(names = "--loss", paramLabel = "PERCENT", description = "Packets lost between regions, each way.")
    private @Nullable Double lossPercent;

    /** Changes only what was given. */
    Conditions applyTo(Conditions conditions, String from, String to) {
        Conditions changed = with(conditions, Rule.Kind.DELAY, from, to, delayMillis);
        changed = with(changed, Rule.Kind.JITTER, from, to, jitterMillis);
        return with(changed, Rule.Kind.LOSS, from, to, lossPercent);
    }

    private static Conditions with(
            Conditions conditions, Rule.Kind kind, String from, String to, @Nullable Double amount) {
        return amount == null ? conditions : conditions.with(new Rule(kind, from, to, amount));
    }
}
