package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.values.Values;
import dev.vatline.values.directory.ShownNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One host's part of the references that were shown as JSON, and so can be sent back. A name is easy to guess, so it works
 * only for the token's holder who was given the reference. Another restore of one backup may have given the same name to
 * another object, so it also needs the random mark that its row was made with.
 */
public record ShownReferences(Table<Key, Kept> rows, Hosts hosts)
        implements Calls.OfShownReferences, Steps.OfShownReferences {
    /** Each takes up to three of the acts that one turn may have. */
    private static final int MOST_KEPT_IN_A_TURN = 10_000;

    /** Each holder of tokens has its own names. */
    public record Key(String holder, String name) {}

    record Kept(Remote reference, Timer expiry, long mark) {}

    /** The name was never shown to this holder, or that was too long ago. */
    static final class NoSuchReference extends Refusal {
        NoSuchReference(String name) {
            super("no recent result has given this token's holder the $reference " + Values.quote(name));
        }
    }

    /** Returns the mark of each name. No message has references of two lots. */
    Promise<Map<String, Long>> keepAtShards(String holder, List<Map<String, Remote>> lots) {
        List<Promise<Map<String, Long>>> parts = new ArrayList<>();
        for (Map<String, Remote> lot : lots) {
            Map<Host, Map<String, Remote>> byShard = new LinkedHashMap<>();
            lot.forEach((name, reference) -> {
                Refusals.checkName("reference", name);
                Host shard = hosts.shardOf(name);
                Map<String, Remote> part = byShard.computeIfAbsent(shard, _ -> new LinkedHashMap<>());
                part.put(name, reference);
                if (part.size() == MOST_KEPT_IN_A_TURN) {
                    parts.add(shard.keepShownOfShard(holder, part));
                    byShard.remove(shard);
                }
            });
            byShard.forEach((shard, part) -> parts.add(shard.keepShownOfShard(holder, part)));
        }
        return hosts.after(parts).joinMarks(parts);
    }

    @Override
    public Promise<Map<String, Long>> joinMarks(List<Promise<Map<String, Long>>> parts) {
        Map<String, Long> marks = new LinkedHashMap<>();
        parts.forEach(part -> marks.putAll(part.get()));
        return Promise.of(marks);
    }

    @Override
    public Promise<Map<String, Long>> keepShownOfShard(String holder, Map<String, Remote> references) {
        Map<String, Long> marks = new LinkedHashMap<>();
        references.forEach((name, reference) -> {
            Key key = new Key(holder, name);
            Timer expiry = hosts.schedule(hosts.keyLifetime(), steps -> steps.forgetShown(key));
            Kept earlier = rows.get(key);
            if (earlier != null) {
                earlier.expiry.cancel();
            }
            long mark = earlier == null ? hosts.scope().delivery().idPrefix() : earlier.mark;
            rows.put(key, new Kept(reference, expiry, mark));
            marks.put(name, mark);
        });
        return Promise.of(marks);
    }

    @Override
    public void forgetShown(Key key) {
        rows.remove(key);
    }

    /** @param key has the name as it was shown, with its mark */
    @Override
    public Remote findShown(Key key) {
        String name = ShownNames.withoutMark(key.name);
        Kept kept = rows.get(new Key(key.holder, name));
        if (kept == null || !ShownNames.withMark(name, kept.mark).equals(key.name)) {
            throw new NoSuchReference(key.name);
        }
        return kept.reference;
    }
}
