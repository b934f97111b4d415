package dev.vatline.runtime.vat;

import dev.vatline.runtime.vat.Contents.Container;
import dev.vatline.values.Parts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The copies of one row that a turn had before its last put. With a map, some would still be the row. */
@SuppressWarnings("ReferenceEquality")
final class EarlierCopies {
    private final Predicate<Container> wasReturned;

    /** The containers of the copies in whose place another was put. */
    private final IdentityHashMap<Object, Container> outdated = new IdentityHashMap<>(0);

    /** Those of the others. They are watched only if some earlier copy is put back. */
    private final IdentityHashMap<Object, Container> spent = new IdentityHashMap<>(0);

    /** For each container that was put last, those of earlier copies that a map would have made one object with it. */
    private IdentityHashMap<Object, List<Object>> twins = new IdentityHashMap<>(0);

    EarlierCopies(Predicate<Container> wasReturned) {
        this.wasReturned = wasReturned;
    }

    Collection<Container> outdated() {
        return outdated.values();
    }

    /** Those that must not be emptied either, since the row still has its items in their place. */
    List<Container> standingForItems() {
        List<Container> found = new ArrayList<>();
        twins.forEach((kept, others) -> {
            if (!Contents.isEmpty(kept)) {
                others.stream().filter(outdated::containsKey).map(outdated::get).forEach(found::add);
            }
        });
        return found;
    }

    /**
     * A payment to oneself gets one row twice, changes both copies and puts both. With a map they would be one object, but
     * here the second would undo the first.
     */
    boolean wouldBeUndoneBy(Contents put) {
        return put.containers().stream()
                .map(container -> outdated.get(container.object()))
                .anyMatch(old -> old != null && old.hasChanged() && wasReturned.test(old));
    }

    /**
     * Notes a put.
     *
     * @param before what was put last
     * @param got the copies that were got since
     * @param updated the copy that the value was made from, if that is known
     */
    void replace(Contents before, List<Contents> got, Contents put, @Nullable Object updated) {
        List<Contents> copies = new ArrayList<>(got);
        if (!before.containers().isEmpty()) {
            copies.add(before);
        }
        Set<Object> kept = Contents.objectsOf(put.containers().stream().filter(Container::canChange));
        boolean isShared = copies.stream().anyMatch(copy -> copy.hasAnyOf(kept));
        boolean isPutBack = put.containers().stream().anyMatch(this::isOfAnEarlierCopy);
        Set<Object> joined = join(copies, kept);
        ItemOrigins origins = new ItemOrigins(copies, put);
        if (isPutBack || (copies.size() > 1 && (isShared || mayBeMadeFrom(copies, put)))) {
            List<Contents> used = copies.stream()
                    .filter(copy -> updated == null ? copy.hasAnyOf(kept) : copy.value() == updated)
                    .toList();
            List<Contents> sources = used.isEmpty() && !isPutBack && !repeats(before, put) ? got : used;
            Set<Object> saved = Contents.objectsOf(put.containers().stream());
            for (Contents copy : copies) {
                boolean isSource = sources.size() == 1 && sources.getFirst() == copy;
                if (!isSource) {
                    boolean isChanged = copy.hasChanged();
                    boolean isWhole = copy != before
                            || isPutBack
                            || !isShared
                            || (isChanged ? put.mayBeCopied() : !put.hasGivenCollections());
                    boolean isSavedSoFar =
                            isChanged && (copy.areChangesIn(put.value()) || origins.isUsedWhereChanged(copy));
                    Contents watched = isSavedSoFar ? Contents.of(copy.value()) : copy;
                    watched.containers().stream()
                            .filter(each ->
                                    !saved.contains(each.object()) && (isWhole || joined.contains(each.object())))
                            .forEach(each -> outdated.putIfAbsent(each.object(), each));
                }
            }
        }
        origins.withLostItems(updated).stream()
                .filter(wasReturned)
                .forEach(each -> outdated.putIfAbsent(each.object(), each));
        if (isPutBack) {
            put.containers().forEach(each -> spent.remove(each.object()));
            spent.forEach(outdated::putIfAbsent);
            spent.clear();
        }
        copies.removeIf(copy -> copy.value() == put.value());
        copies.replaceAll(copy -> copy.hasChanged() ? Contents.of(copy.value()) : copy);
        spend(copies, put);
    }

    /** Notes copies that a put has replaced, as they were then. */
    void spend(List<Contents> copies, Contents put) {
        copies.forEach(copy -> copy.containers().forEach(each -> spent.put(each.object(), each)));
        put.containers().forEach(each -> spent.remove(each.object()));
    }

    private boolean isOfAnEarlierCopy(Container container) {
        return (spent.containsKey(container.object()) || outdated.containsKey(container.object()))
                && container.canChange()
                && wasReturned.test(container);
    }

    /** Returns the containers in each place where one copy's is kept. The copies were alike at first, so a place is an index. */
    private Set<Object> join(List<Contents> copies, Set<Object> kept) {
        IdentityHashMap<Object, List<Object>> earlier = twins;
        twins = new IdentityHashMap<>(0);
        List<Container> joined = new ArrayList<>();
        int places =
                copies.stream().mapToInt(copy -> copy.containers().size()).min().orElse(0);
        for (int i = 0; i < places; i++) {
            int place = i;
            List<Container> alike =
                    copies.stream().map(copy -> copy.containers().get(place)).toList();
            alike.stream()
                    .map(Container::object)
                    .filter(kept::contains)
                    .findFirst()
                    .ifPresent(object -> {
                        List<Object> others =
                                earlier.getOrDefault(alike.getLast().object(), new ArrayList<>());
                        alike.forEach(each -> others.add(each.object()));
                        twins.put(object, others);
                        joined.addAll(alike);
                    });
        }
        return Contents.objectsOf(joined.stream());
    }

    /** For a value that shares nothing with the copies. If it is not, it is new, and they are the program's to use up. */
    private static boolean mayBeMadeFrom(List<Contents> copies, Contents put) {
        boolean isAnyChanged = copies.stream().anyMatch(Contents::hasChanged);
        boolean isAnySame = copies.stream().anyMatch(copy -> Parts.areSame(copy.objects(), put.objects()));
        return put.mayBeCopied() ? isAnyChanged || isAnySame : isAnyChanged && isAnySame;
    }

    /** Whether it has the same collections as what was put before, which the program had from a table. */
    private boolean repeats(Contents before, Contents put) {
        return Parts.areSame(put.objects(), before.objects())
                && before.containers().stream().anyMatch(wasReturned);
    }
}
