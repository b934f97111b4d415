package dev.vatline.values;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one turn does with a saved record whose components are not those of its class. No version runs on a record that it only
 * partly knows, since nothing could say which of the records that it makes is that one's next state.
 */
public final class SavedComponents implements UnknownComponents {
    /** For a program that has one version. */
    public static final SavedComponents EXACT = new SavedComponents(OtherVersions.NONE, false);

    private final OtherVersions others;
    private final @Nullable RemovedValues values;

    public SavedComponents(OtherVersions others, boolean keepsRemovedValues) {
        this.others = others;
        values = keepsRemovedValues && !others.removed().isEmpty() ? new RemovedValues() : null;
    }

    public OtherVersions others() {
        return others;
    }

    /** Null unless fields and rows keep some. */
    public @Nullable RemovedValues removedValues() {
        return values;
    }

    @Override
    public void found(Object record, List<Unknown> components) {
        List<Unknown> wanted = stillWanted(record.getClass(), components);
        if (!wanted.isEmpty()) {
            throw onlyAnotherKnows("a saved", record, wanted.getFirst());
        } else if (values != null) {
            values.found(
                    record,
                    components.stream()
                            .filter(each -> others.isRemoved(record.getClass(), each))
                            .toList());
        }
    }

    /** Another program's result can have more than this one asks for, unless another version of this one asks for that too. */
    public void foundInResult(Object record, List<Unknown> components) {
        for (Unknown component : components) {
            if (others.mayRead(record.getClass(), component)) {
                throw onlyAnotherKnows("a result's", record, component);
            }
        }
    }

    /** Throws if a saved record lacks a component because a later version has dropped its value. */
    void requireNotDropped(Class<?> record, String component) {
        if (!others.dropped().isEmpty() && others.dropped().contains(OtherVersions.key(record, component))) {
            throw new ValueException(
                    ValueException.Kind.WOULD_LOSE_DATA,
                    "a saved %s lacks %s, which a later version has removed"
                            .formatted(record.getSimpleName(), Values.quote(component)));
        }
    }

    List<Unknown> stillWanted(Class<?> record, List<Unknown> components) {
        return components.stream().filter(each -> others.isWanted(record, each)).toList();
    }

    private static ValueException onlyAnotherKnows(String whose, Object record, Unknown component) {
        return new ValueException(
                ValueException.Kind.WOULD_LOSE_DATA,
                "%s %s has %s, which only another version knows"
                        .formatted(whose, record.getClass().getSimpleName(), Values.quote(component.name())));
    }
}
