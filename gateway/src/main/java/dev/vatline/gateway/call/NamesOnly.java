package dev.vatline.gateway.call;

import dev.vatline.api.Remote;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import org.jspecify.annotations.Nullable;

/** Reads a value whose references this node does not hold. They can be shown, and nothing else. */
final class NamesOnly implements Scope {
    private record Name(long name, Scope scope) implements NameHandle {}

    private NamesOnly() {}

    static @Nullable Object read(FrontDesk.Unheld result) {
        long[] names = result.names().stream().mapToLong(Long::longValue).toArray();
        return Values.decode(new Value(result.bytes(), names), Object.class, new NamesOnly());
    }

    @Override
    public NameHandle handle(long name) {
        return new Name(name, this);
    }

    @Override
    public long mention(NameHandle handle) {
        throw notHeld();
    }

    @Override
    public NameHandle call(NameHandle target, Value message) {
        throw notHeld();
    }

    @Override
    public void tell(NameHandle target, Value message) {
        throw notHeld();
    }

    @Override
    public @Nullable Outcome outcome(NameHandle promise) {
        return null;
    }

    @Override
    public void resolve(NameHandle resolver, Outcome outcome) {
        throw notHeld();
    }

    @Override
    public NameHandle broken(Outcome.Failure failure) {
        throw notHeld();
    }

    @Override
    public NameHandle export(Remote object) {
        throw notHeld();
    }

    @Override
    public boolean isExportedAs(Object object, long name) {
        return false;
    }

    @Override
    public String origin() {
        return "gateway";
    }

    private static IllegalStateException notHeld() {
        return new IllegalStateException("these references are only for showing");
    }
}
