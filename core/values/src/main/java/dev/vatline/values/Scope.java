package dev.vatline.values;

import dev.vatline.api.Remote;
import dev.vatline.api.Timer;
import dev.vatline.values.service.LaneName;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All that values and proxies need from their holder, which is a vat's turn or a client. */
public interface Scope {
    /** The handle for a host, or for a name in the references of a value that is being read. */
    NameHandle handle(long name);

    /**
     * The name to write for a handle in a message, an outcome or saved state. The act that carries the name follows on
     * the same thread, unless writing fails.
     *
     * @throws IllegalArgumentException if the handle belongs to another scope
     */
    long mention(NameHandle handle);

    /** Sends a message, and returns its result. */
    NameHandle call(NameHandle target, Value message);

    /** Sends a message that has no result. */
    void tell(NameHandle target, Value message);

    /** What a promise has settled to, or null. The names in it stay valid for as long as the handle does. */
    @Nullable
    Outcome outcome(NameHandle promise);

    void resolve(NameHandle resolver, Outcome outcome);

    /** A new promise that has failed. */
    NameHandle broken(Outcome.Failure failure);

    /** The handle of one of the holder's own objects, which is exported if it is new. */
    NameHandle export(Remote object);

    /** Whether an object is the holder's own, under this name. It exports nothing. */
    boolean isExportedAs(Object object, long name);

    /** The origin of a failure that starts here. */
    String origin();

    /** What to throw when a promise's value cannot be read as its declared type. */
    default RuntimeException unreadable(RuntimeException error) {
        return error;
    }

    /** What to throw when a promise of data has led to an object. */
    default RuntimeException misplaced(long object, ValueException error) {
        return unreadable(error);
    }

    /** Whether a version of the program that came after the running one may have saved what is read in an order of its own. */
    default boolean mayBeRolledBack() {
        return false;
    }

    /** The cluster's time, if the maps that the holder writes are JSON that has just come. */
    default long dateOfMapsMillis() {
        return Dates.NONE;
    }

    /** What other versions of the holder's program had in a record's place, the oldest first. */
    default List<EarlierForm> earlierForms(Class<?> record) {
        return List.of();
    }

    /** Whether the holder is a vat that knows a promise to have settled to data. Asking is no look at a failure. */
    default boolean knowsValueOf(NameHandle promise) {
        return false;
    }

    /** Whether the running version was checked against what earlier ones saved. */
    default boolean areUpgradesChecked() {
        return true;
    }

    /** Whether the holder reads the promises that it has made itself. A vat reads them through a field or a parameter. */
    default boolean learnsTypes() {
        return false;
    }

    /** Whether a constructor is told which classes wrote its arguments. */
    default boolean namesClassesInBlueprints() {
        return false;
    }

    /** Whether a value says which of its texts are {@link Times}. Until every node reads that, a post's attempts would differ. */
    default boolean notesTimes() {
        return true;
    }

    /** Whether the plain data that the holder reads becomes JSON, in which {@link Times} have their seconds. */
    default boolean readsForJson() {
        return false;
    }

    /** Whether JSON may {@linkplain PlainRecord#toShow show a record's form}. Release 0.5.0 would refuse it if it came back. */
    default boolean mayShowForms() {
        return true;
    }

    /** Components whose meaning differs between forms. JSON gives the form of each migrated record that has one of them. */
    default List<String> unclearNames() {
        return List.of();
    }

    /** Whether {@link #wroteInOrder} is to be called. */
    default boolean notesOrders() {
        return false;
    }

    /** Hears where the items start of the sets and maps in a value that have {@linkplain Orders an order of their own}. */
    default void wroteInOrder(byte[] value, BitSet offsets) {}

    /** What it has just heard of that very array, which is now being {@link Packed} into another value. */
    default @Nullable BitSet ordersIn(byte[] value) {
        return null;
    }

    /** Hears of each timer that is read from the holder's own saved data. */
    default void foundSaved(Timer timer) {}

    /** Comes before a timer is saved or sent, and throws to refuse it. */
    default void writing(Timer timer) {}

    /** Whether the holder is a program's vat, whose values also say which of their lists are linked. */
    default boolean isProgram() {
        return false;
    }

    /** What the holder does with other versions' components. Null if it has no saved data. */
    default @Nullable SavedComponents kept() {
        return null;
    }

    /** Reads a value that has been saved, which its holder must be able to do whatever its size. */
    default <T extends @Nullable Object> T decoding(Value saved, Supplier<T> read) {
        return read.get();
    }

    /** Hears of the components of a promise's value that its declared type lacks. They are skipped unless this throws. */
    default void foundInResult(Object record, List<Unknown> components) {}

    /** The reference that this caller has for a lane. It asks the {@code question} if it has none, or {@code renews} it. */
    default NameHandle lane(LaneName lane, boolean renews, Supplier<NameHandle> question) {
        return question.get();
    }
}
