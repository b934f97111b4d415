package dev.vatline.runtime.vat;

import dev.vatline.runtime.vat.Contents.Container;
import dev.vatline.values.Parts;
import dev.vatline.values.Views;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one row in a turn that has several. Twins are the collections in the same place of those copies, which a map would
 * have made one object. A change to a twin is saved only by putting that very twin, since nothing shows from which of them another
 * collection was computed. No decision here compares the items of two collections.
 */
@SuppressWarnings("ReferenceEquality")
final class Twins {
    private static final class Group {
        /** The newest is last. */
        final List<Twin> members = new ArrayList<>(2);

        /** The last put that saved a change to one of them. */
        int changedAt;
    }

    private static final class Twin {
        final Contents copy;
        final Group group;

        /** How many puts came before it. */
        final int gotAt;

        /** As it was when it was got, or last put. */
        Container container;

        /** The last put that had it, or 0 if the program has not given it back. */
        int putAt;

        /** The last put whose changes it has. */
        int upTo;

        /** Whether a put has replaced the row without a change to it. */
        boolean isLeftOut;

        Twin(Container container, Contents copy, Group group, int gotAt) {
            this.container = container;
            this.copy = copy;
            this.group = group;
            this.gotAt = gotAt;
            this.upTo = gotAt;
            group.members.add(this);
        }
    }

    private final Predicate<Container> wasReturned;

    /** By what holds the items, so that a view stands for its collection. */
    private final IdentityHashMap<Object, Twin> twins = new IdentityHashMap<>();

    /** What was in each value that the row has given, so that a question about one copy looks at no other. */
    private final IdentityHashMap<Object, Contents> copiesRead = new IdentityHashMap<>();

    /** The group of each of the row's containers, in the order of {@link Contents#containers}. */
    private List<Group> places;

    /** The groups that the row has lost since it was last read. A put may still have been computed from one. */
    private final Set<Group> replaced = new LinkedHashSet<>();

    private final List<Twin> leftOut = new ArrayList<>(0);
    private int puts;

    /** @param put what the turn last put in the row */
    Twins(Contents put, Predicate<Container> wasReturned) {
        this.wasReturned = wasReturned;
        places = groupsOf(put);
    }

    /** Notes that the row was read, and gave these copies. */
    void read(List<Contents> copies) {
        replaced.clear();
        for (Contents copy : copies) {
            copiesRead.put(copy.value(), copy);
            for (int place = 0; place < copy.containers().size(); place++) {
                if (place == places.size()) {
                    places.add(new Group());
                }
                Container container = copy.containers().get(place);
                if (!twins.containsKey(keyOf(container))) {
                    twins.put(keyOf(container), new Twin(container, copy, places.get(place), puts));
                }
            }
        }
    }

    /**
     * Whether it has parts of a copy that was changed, and that lacks a change which was put. A payment to oneself changes two copies,
     * perhaps the debits of one and the credits of the other, and puts both.
     */
    boolean wouldUndoAChange(Contents put) {
        List<Twin> known = twinsIn(put);
        Set<Contents> outdated = known.stream()
                .filter(twin -> twin.upTo < twin.group.changedAt && wasReturned.test(twin.container))
                .map(twin -> twin.copy)
                .collect(Collectors.toSet());
        return known.stream().anyMatch(twin -> outdated.contains(twin.copy) && twin.container.hasChanged());
    }

    /** Whether a copy has a change that no put has seen, and was never put itself. */
    boolean isChanged(Object copy) {
        return twinsIn(copiesRead.getOrDefault(copy, Contents.NONE)).stream()
                .anyMatch(twin -> twin.copy.value() == copy && twin.putAt == 0 && twin.container.hasChanged());
    }

    /** Notes a put, or a removal. */
    void put(Contents put) {
        // A collection with no twin is an only copy, so a long series of puts has nothing to judge again.
        places.stream().filter(group -> group.members.size() > 1).forEach(replaced::add);
        places = groupsOf(put);
        places.forEach(replaced::remove);
    }

    /**
     * Follows a put, and decides each change to the collections that the row has lost.
     *
     * @param updated the copy that {@link RowTable#update} gave to the function whose result was put
     */
    void judgeReplaced(@Nullable Object updated) {
        replaced.forEach(group -> judge(group, updated));
    }

    /** The collections which must not have changed, unless the turn saves them elsewhere. */
    List<Container> watched() {
        List<Container> watched = new ArrayList<>();
        for (Group group : new LinkedHashSet<>(places)) {
            group.members.forEach(twin -> watched.add(twin.container));
        }
        return watched;
    }

    /** The collections that had changed when the row was replaced without them. */
    List<Container> leftOut() {
        return leftOut.stream()
                .filter(twin -> twin.isLeftOut)
                .map(twin -> twin.container)
                .toList();
    }

    private List<Twin> twinsIn(Contents value) {
        return value.containers().stream()
                .map(container -> twins.get(keyOf(container)))
                .filter(Objects::nonNull)
                .toList();
    }

    private List<Group> groupsOf(Contents put) {
        puts++;
        List<Group> groups = new ArrayList<>(put.containers().size());
        for (Container container : put.containers()) {
            groups.add(givenBack(container, put).group);
        }
        return groups;
    }

    private Twin givenBack(Container container, Contents put) {
        Twin twin = twins.get(keyOf(container));
        if (twin != null && isNewAgain(twin)) {
            twin.group.members.remove(twin);
            twin.isLeftOut = false;
            twin = null;
        }
        if (twin == null) {
            twin = new Twin(container, put, new Group(), puts);
            twins.put(keyOf(container), twin);
        }
        if (twin.container.hasChanged()) {
            noteSavedChange(twin);
        }
        twin.container = twin.container.object() == container.object() ? container : twin.container.asItIsNow();
        twin.putAt = puts;
        twin.isLeftOut = false;
        return twin;
    }

    /** A constant, or a buffer of the program's own that returns to the row, has nothing to do with the row's earlier copies. */
    private boolean isNewAgain(Twin twin) {
        return !Parts.canChange(keyOf(twin.container)) || (twin.putAt < puts - 1 && !wasReturned.test(twin.container));
    }

    private void judge(Group group, @Nullable Object updated) {
        for (Twin twin : group.members) {
            if (twin.isLeftOut || !twin.container.hasChanged()) {
                continue;
            }
            if (twin.copy.value() == updated || isInAPutCollection(twin) || isTheOnlyOneHeld(twin)) {
                twin.container = twin.container.asItIsNow();
                noteSavedChange(twin);
            } else {
                twin.isLeftOut = true;
                leftOut.add(twin);
            }
        }
    }

    private void noteSavedChange(Twin twin) {
        twin.group.changedAt = puts;
        twin.upTo = puts;
    }

    /** The program took it out of a collection that it has just put. */
    private boolean isInAPutCollection(Twin twin) {
        for (Container outer = twin.container.outer(); outer != null; outer = outer.outer()) {
            Twin holder = twins.get(keyOf(outer));
            if (holder != null && holder.putAt == puts) {
                return true;
            }
        }
        return false;
    }

    /** Every other copy had been given back by the time that this one was got or put. */
    private static boolean isTheOnlyOneHeld(Twin twin) {
        int since = Math.max(twin.gotAt, twin.putAt);
        return twin.group.members.stream()
                .allMatch(other -> other.copy == twin.copy || (other.putAt > 0 && other.putAt <= since));
    }

    private static Object keyOf(Container container) {
        return Views.innermost(container.object());
    }
}
