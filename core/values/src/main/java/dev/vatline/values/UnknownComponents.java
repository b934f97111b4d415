package dev.vatline.values;

import java.util.List;

/** What a reader does with the components that a record's class does not declare. Those that are null say nothing, and are skipped. */
public interface UnknownComponents {
    /** For one who only looks at a value. */
    UnknownComponents SKIP = (_, _) -> {};

    /** For arguments: a method must not run on part of what it was asked. */
    UnknownComponents REFUSE = (record, components) -> {
        throw RecordShape.noComponent(record.getClass(), components.getFirst().name());
    };

    void found(Object record, List<Unknown> components);
}
