package dev.vatline.simulator.random;

import dev.vatline.api.Caller;
import dev.vatline.api.Event;
import dev.vatline.runtime.program.Jar;
import dev.vatline.simulator.versioned.Emitter.Line;
import dev.vatline.simulator.versioned.EmitterJars;
import dev.vatline.values.topic.Story;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** Checks what subscribers get: no entry is lost, invented or out of order, each repeat is the same, and each has its true caller. */
final class EventLedger {
    private record Place(String vat, long number) {}

    private final Set<String> subscribers = new TreeSet<>();

    /** For each request that may emit, the subscribers that must get its entries. */
    private final Map<String, Set<String>> owed = new HashMap<>();

    private final Set<String> endedEarly = new TreeSet<>();
    private final Set<String> lost = new TreeSet<>();
    private final List<String> keys = new ArrayList<>();
    private final List<Line> confirmed = new ArrayList<>();
    private final Map<Place, Event<Line>> firsts = new HashMap<>();
    private final Map<UUID, Place> places = new HashMap<>();

    /** By subscriber, in the order in which they first came. */
    private final Map<String, Map<Place, Line>> received = new TreeMap<>();

    private final List<String> violations = new ArrayList<>();

    void subscribed(String subscriber) {
        subscribers.add(subscriber);
    }

    void unsubscribed(String subscriber) {
        subscribers.remove(subscriber);
    }

    /** For a vat that is ended while requests may be under way. */
    void ending(String vat) {
        endedEarly.add(vat);
    }

    /** For a vat whose unread entries may have gone with its kernel. */
    void lost(String vat) {
        lost.add(vat);
    }

    void asked(String key, boolean isUndone) {
        keys.add(key);
        if (!isUndone) {
            owed.put(key, Set.copyOf(subscribers));
        }
    }

    void confirmed(Line line) {
        confirmed.add(line);
    }

    void received(String subscriber, Event<Line> event) {
        Line line = event.item();
        Place place = new Place(event.vat(), event.number());
        require(owed.containsKey(line.key()) && place.equals(placeOf(line)), "was invented", event);
        require(firsts.computeIfAbsent(place, _ -> event).equals(event), "differs from its first", event);
        require(places.computeIfAbsent(event.id(), _ -> place).equals(place), "has another's id", event);
        require(
                event.caller().equals(Optional.of(new Caller("admin", Optional.of(line.key()), line.isDirect()))),
                "has the wrong caller",
                event);
        received.computeIfAbsent(subscriber, _ -> new LinkedHashMap<>()).putIfAbsent(place, line);
    }

    boolean hasReceived(String subscriber, String vat, long number) {
        return received.getOrDefault(subscriber, Map.of()).containsKey(new Place(vat, number));
    }

    List<String> keys() {
        return keys;
    }

    /** A request's story has each of its turns once. An entry or an answer shows that a turn ran. */
    void checkStory(String key, List<Story.Turn> turns) {
        List<String> methods = turns.stream().map(Story.Turn::method).toList();
        List<String> ran = new ArrayList<>();
        for (Event<Line> event : firsts.values()) {
            if (event.item().key().equals(key)) {
                ran.addAll(event.item().isDirect() ? List.of("post") : List.of("echo", "emitLine"));
                checkVersion(event.item(), turns);
            }
        }
        if (confirmed.stream().anyMatch(line -> line.key().equals(key))) {
            ran.add("both");
        }
        require(methods.containsAll(ran), "lacks some of " + ran + " in its history", turns);
        checkNoRepeat(turns);
        for (Story.Turn turn : turns) {
            // A message that waited for its object when its vat ended is recorded as failed, and had no effect.
            boolean wasCutOff = endedEarly.contains(turn.vat())
                    && String.valueOf(turn.result()).startsWith("VatEnded")
                    && !ran.contains(turn.method())
                    && !(turn.method().equals("post") && turns.size() > 1);
            boolean wasUndone = wasCutOff || (turn.method().equals("post") && !owed.containsKey(key));
            require(
                    key.equals(turn.requestKey())
                            && (turn.ending() == Story.Ending.FAILED) == wasUndone
                            && (wasUndone
                                    || ran.contains(turn.method())
                                    || List.of("echo", "both").contains(turn.method())),
                    "is invented in the history of " + key,
                    turn);
        }
    }

    /** This much holds after a loss too. */
    void checkNoRepeat(List<Story.Turn> turns) {
        require(
                turns.stream().map(Story.Turn::method).distinct().count() == turns.size(),
                "repeats a turn in its history",
                turns);
    }

    /** The turn that emitted an entry is recorded with the jar that did so. */
    private void checkVersion(Line line, List<Story.Turn> turns) {
        String digest = Jar.digest(EmitterJars.of(line.version()));
        turns.stream()
                .filter(turn -> turn.method().equals(line.isDirect() ? "post" : "emitLine"))
                .forEach(turn -> require(turn.version().equals(digest), "has the wrong version for " + line, turn));
    }

    /** Comes once nothing is under way. */
    List<String> violations() {
        for (String subscriber : subscribers) {
            Map<Place, Line> got = received.getOrDefault(subscriber, Map.of());
            List<Line> all = new ArrayList<>(confirmed);
            received.values().forEach(others -> all.addAll(others.values()));
            for (Line line : all) {
                require(
                        !isOwed(subscriber, line) || lost.contains(line.vat()) || line.equals(got.get(placeOf(line))),
                        "never reached " + subscriber,
                        line);
            }
        }
        received.forEach(this::checkOrder);
        return violations;
    }

    /** From the first entry that a subscriber is owed of a vat, it gets every one, in order. */
    private void checkOrder(String subscriber, Map<Place, Line> got) {
        Map<String, Long> next = new HashMap<>();
        got.values().stream()
                .filter(line -> isOwed(subscriber, line))
                .forEach(line -> next.merge(line.vat(), line.number(), Math::min));
        Map<String, Long> first = Map.copyOf(next);
        for (Line line : got.values()) {
            if (line.number() >= first.getOrDefault(line.vat(), Long.MAX_VALUE)) {
                require(
                        next.merge(line.vat(), 1L, Long::sum) == line.number() + 1,
                        "came out of order to " + subscriber,
                        line);
            }
        }
    }

    private boolean isOwed(String subscriber, Line line) {
        return owed.getOrDefault(line.key(), Set.of()).contains(subscriber);
    }

    private static Place placeOf(Line line) {
        return new Place(line.vat(), line.number());
    }

    private void require(boolean holds, String otherwise, Object entry) {
        if (!holds) {
            violations.add(entry + " " + otherwise);
        }
    }
}
