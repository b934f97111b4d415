package dev.vatline.values;

import dev.vatline.api.Remote;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For values outside any vat or session. Their references can be shown, and nothing else. */
public final class NamesOnly implements Scope {
    public static final Scope SCOPE = new NamesOnly(List.of());

    private record Name(long name, Scope scope) implements NameHandle {}

    private final List<String> unclearNames;

    private NamesOnly(List<String> unclearNames) {
        this.unclearNames = unclearNames;
    }

    public static @Nullable Object read(FrontDesk.Unheld result, List<String> unclearNames) {
        long[] names = result.names().stream().mapToLong(Long::longValue).toArray();
        return Values.decode(new Value(result.bytes(), names), Object.class, new NamesOnly(unclearNames));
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
    public boolean readsForJson() {
        return true;
    }

    @Override
    public List<String> unclearNames() {
        return unclearNames;
    }

    @Override
    public String origin() {
        return "gateway";
    }

    private static IllegalStateException notHeld() {
        return new IllegalStateException("these references are only for showing");
    }
}
