package dev.vatline.platform.inject;

import static dev.vatline.platform.inject.Rule.ANYONE;
import static dev.vatline.platform.inject.Rule.ELSEWHERE;

import dev.vatline.platform.inject.Rule.Kind;
import java.util.List;
import java.util.stream.Stream;

/** The delay, jitter, loss, partitions and slow disks to inject. Of the rules of one kind that cover a route, the last counts. */
public record Conditions(List<Rule> rules) {
    public static final Conditions NONE = new Conditions(List.of());

    public Conditions {
        rules = List.copyOf(rules);
    }

    /** Regions are this far apart, one way. */
    public Conditions withDelayMillis(double millis) {
        return with(new Rule(Kind.DELAY, ANYONE, ELSEWHERE, millis));
    }

    /** Between regions. */
    public Conditions withJitterMillis(double millis) {
        return with(new Rule(Kind.JITTER, ANYONE, ELSEWHERE, millis));
    }

    /** Between regions, each way. */
    public Conditions withLossPercent(double percent) {
        return with(new Rule(Kind.LOSS, ANYONE, ELSEWHERE, percent));
    }

    /** Cuts two sides off from each other. Each is a name, a region, {@code any} or {@code elsewhere}. */
    public Conditions withPartition(String one, String other) {
        return withOneWayPartition(one, other).withOneWayPartition(other, one);
    }

    public Conditions withOneWayPartition(String from, String to) {
        return with(new Rule(Kind.CUT, from, to, 1));
    }

    /** Each sync of a log takes at least this long on a node, or on every node of a region. */
    public Conditions withSyncMillis(String side, double millis) {
        return with(new Rule(Kind.SYNC, side, ANYONE, millis));
    }

    /** Without any partition. */
    public Conditions healed() {
        return new Conditions(
                rules.stream().filter(rule -> rule.kind() != Kind.CUT).toList());
    }

    /** Adds a rule, in place of one of the same kind for the same sides. */
    public Conditions with(Rule added) {
        Stream<Rule> others = rules.stream()
                .filter(rule -> rule.kind() != added.kind()
                        || !rule.from().equals(added.from())
                        || !rule.to().equals(added.to()));
        return new Conditions(Stream.concat(others, Stream.of(added)).toList());
    }

    /** The delay, jitter or loss that was set for all regions. */
    public double betweenRegions(Kind kind) {
        double amount = 0;
        for (Rule rule : rules) {
            if (rule.kind() == kind && rule.isDistance()) {
                amount = rule.amount();
            }
        }
        return amount;
    }

    /** The fixed delay from one party to another. */
    public long delayNanos(Party sender, Party receiver) {
        return route(sender, receiver).delayNanos();
    }

    long syncNanos(Party node) {
        double millis = 0;
        for (Rule rule : rules) {
            if (rule.kind() == Kind.SYNC && rule.covers(node, node)) {
                millis = rule.amount();
            }
        }
        return Math.round(millis * 1e6);
    }

    PathConditions route(Party sender, Party receiver) {
        PathConditions route = PathConditions.CLEAR;
        for (Rule rule : rules) {
            if (rule.covers(sender, receiver)) {
                route = route.with(rule);
            }
        }
        return sender.equals(receiver) ? PathConditions.CLEAR : route;
    }
}
