package dev.vatline.runtime.vat;

import dev.vatline.api.Durable;
import dev.vatline.values.RemoteType;
import dev.vatline.values.SavedNames;
import dev.vatline.values.Unknown;
import dev.vatline.values.ValueException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An object for the length of one turn: the turn's own, or one that it made. */
final class LiveObject {
    private final long name;
    private final ObjectType type;
    private @Nullable Durable<?> instance;
    private @Nullable String chosenInterface;
    private @Nullable RemoteType exported;

    /** Saved by another version of the program. They are kept, so that an upgrade can be rolled back. */
    private List<Unknown> unknownFields = List.of();

    /** The tables that its classes had declared, if format 3 saved it on the class path. */
    private List<String> savedTables = List.of();

    LiveObject(long name, ObjectType type, @Nullable String chosenInterface) {
        this.name = name;
        this.type = type;
        this.chosenInterface = chosenInterface;
    }

    long name() {
        return name;
    }

    ObjectType type() {
        return type;
    }

    boolean isBorn() {
        return instance != null;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean is(Object object) {
        return instance == object;
    }

    Durable<?> instance() {
        return Objects.requireNonNull(instance);
    }

    void bind(Durable<?> object) {
        instance = object;
    }

    /** Makes the instance, and its tables. {@code values} has those of its slots, and room for the tables. */
    void restore(@Nullable Object[] values, TurnScope scope) {
        Durable<?> object = type.allocate();
        instance = object;
        int next = type.slotsInOrder().length;
        for (ObjectType.TableSlot table : type.tablesInOrder()) {
            values[next++] = new RowTable<>(scope, object, table);
        }
        type.fields().setAll(object, values);
    }

    @Nullable
    String chosenInterface() {
        return chosenInterface;
    }

    /** The interface that can be called. Asking fixes it. */
    RemoteType exported() {
        if (exported == null) {
            exported = chosenInterface == null ? type.soleInterface() : RemoteType.of(chosen(), type.type());
        }
        return exported;
    }

    /** For a host, which does not implement its interface itself. */
    void exportParts(RemoteType remote) {
        exported = remote;
    }

    /** A creator's choice of interface counts only if the class has several. */
    void exportAtBirth() {
        if (RemoteType.implementedBy(type.type()).size() < 2) {
            chosenInterface = null;
        }
        exported();
    }

    /** Chooses the interface, or checks that the one that was chosen covers it. */
    void exportAs(Class<?> remote) {
        if (exported == null) {
            if (!RemoteType.implementedBy(type.type()).equals(List.of(remote))) {
                chosenInterface = SavedNames.ofInterface(remote);
            }
            exported();
        } else if (!remote.isAssignableFrom(exported.type())) {
            throw ValueException.unsupported("this " + type.type().getSimpleName() + " is already exported as "
                    + exported.type().getSimpleName() + ": another interface needs another object");
        }
    }

    /** The values of the fields that are saved. */
    Stream<@Nullable Object> fields() {
        return Arrays.stream(type.fields().getAll(instance()), 0, type.slotsInOrder().length);
    }

    List<Unknown> unknownFields() {
        return unknownFields;
    }

    void keep(Unknown field) {
        if (unknownFields.isEmpty()) {
            unknownFields = new ArrayList<>();
        }
        unknownFields.add(field);
    }

    void savedWith(List<String> tables) {
        savedTables = tables;
    }

    List<String> savedTables() {
        return savedTables;
    }

    private Class<?> chosen() {
        Class<?> remote = type.interfaces().get(chosenInterface);
        if (remote == null) {
            throw ValueException.unsupported(type.savedName() + " does not implement " + chosenInterface);
        }
        return remote;
    }
}
