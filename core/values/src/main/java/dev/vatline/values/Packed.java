package dev.vatline.values;

import dev.vatline.api.Promise;
import dev.vatline.api.spi.Ready;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;

/** An encoded value inside another, for one who passes it on without knowing its types. */
public record Packed(byte[] bytes, List<Promise<?>> references) {
    public static Packed of(Value value, Scope scope) {
        List<Promise<?>> references = new ArrayList<>();
        for (long name : value.references()) {
            references.add(new NamedPromise<>(scope.handle(name), Scalar.ANY));
        }
        return new Packed(value.bytes(), references);
    }

    public Value unpack(Scope scope) {
        long[] names = new long[references.size()];
        for (int i = 0; i < names.length; i++) {
            // A resolver is read as a promise that has settled to it.
            names[i] = scope.mention(
                    references.get(i) instanceof Ready.Fulfilled<?>(NamedResolver<?> resolver)
                            ? resolver.handle()
                            : References.exported(references.get(i), scope));
        }
        return new Value(bytes, names);
    }
}
