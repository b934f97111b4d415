package dev.vatline.values;

import dev.vatline.wire.Value;
import java.util.function.Consumer;

/** Finds all that a declared type does not know in a saved value, and that was not removed on purpose, without making any object of it. */
public record UnknownScan(ValueReader in, RemovedComponents removed, Consumer<Unknown> found) {
    public static void of(Value value, Shape shape, RemovedComponents removed, Consumer<Unknown> found) {
        ValueReader.read(value, in -> {
            new UnknownScan(in, removed, found).item("its value", shape);
            return shape;
        });
    }

    /** Scans the current item. If it is of a later form or another kind than the shape's, all of it is unknown. */
    public void item(String name, Shape shape) {
        if (in.isNull() || in.isReference()) {
            return;
        }
        switch (shape) {
            case Shape.OptionalOf(Shape content) -> item(name, content);
            case Shape.PromiseOf(Shape value) -> item(name, value);
            case ItemsShape items
            when in.token() == ItemKind.LIST -> {
                while (in.nextItem()) {
                    item(name, items.item());
                }
            }
            case MapShape map when in.token() == ItemKind.LIST || in.token() == ItemKind.FIELDS -> entries(name, map);
            case SealedShape sealed -> {
                Shape chosen = sealed.caseAt(in);
                if (chosen == null) {
                    found.accept(in.unknown(name));
                } else {
                    item(name, chosen);
                }
            }
            case ConvertedShape converted -> item(name, converted.saved());
            case RecordShape record -> components(name, record);
            default -> {
                if (in.form() > 1 && shape != Scalar.ANY) {
                    found.accept(in.unknown(name));
                } else {
                    in.skip();
                }
            }
        }
    }

    private void entries(String name, MapShape map) {
        if (in.token() == ItemKind.FIELDS) {
            while (in.nextField() != null) {
                item(name, map.value());
            }
            return;
        }
        while (in.nextItem()) {
            in.startList();
            for (Shape part = map.key(); in.nextItem(); part = map.value()) {
                item(name, part);
            }
        }
    }

    private void components(String name, RecordShape record) {
        RecordType type = record.record();
        if (record.formAt(in) < type.form()) {
            // A migration reads all of it, or refuses it.
            in.skip();
        } else if (in.form() > type.form() || in.token() != ItemKind.FIELDS) {
            found.accept(in.unknown(name));
        } else {
            for (int index = LabelSet.UNKNOWN;
                    (index = in.nextField(type.labels(), index + 1)) != ValueReader.NO_MORE; ) {
                if (index >= 0) {
                    item(type.names().get(index), record.components().get(index));
                } else if (in.token() != ItemKind.NULL
                        && !in.unknownName().equals(Cbor.TYPE_FIELD)
                        && !removed.has(record.type(), in.unknownName())) {
                    found.accept(in.unknown(in.unknownName()));
                }
            }
        }
    }
}
