package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A {@link Vault} that keeps its arrays in a table. */
public final class Strongroom extends Durable<VaultSteps> implements Vault, VaultSteps {
    private final Table<Integer, byte[]> arrays = table();
    private final List<Mark> marks = new ArrayList<>();

    @Override
    public Promise<Integer> keep(byte[] bytes) {
        arrays.put(marks.size(), bytes);
        marks.add(Mark.of(bytes));
        return Promise.of(marks.size() - 1);
    }

    @Override
    public Promise<Integer> make(long seed, int length, boolean isRefused) {
        Promise<Integer> position = keep(Vault.noise(seed, length));
        if (isRefused) {
            throw new Refusal("as asked");
        }
        return position;
    }

    @Override
    public Promise<Integer> pass(int position, Vault next) {
        return after(room(next)).send(position, next);
    }

    @Override
    public Promise<Integer> send(int position, Vault next) {
        var _ = next.keep(Objects.requireNonNull(arrays.get(position)));
        return next.keep(new byte[0]);
    }

    @Override
    public Promise<Integer> share(Promise<byte[]> array, Vault next, int calls) {
        return after(array).handOut(array, next, calls);
    }

    @Override
    public Promise<Integer> handOut(Promise<byte[]> array, Vault next, int calls) {
        for (int call = 1; call < calls; call++) {
            var _ = next.inspect(array);
        }
        return next.inspect(array);
    }

    @Override
    public Promise<Integer> inspect(Promise<byte[]> array) {
        marks.add(Mark.of(array.get()));
        return Promise.of(marks.size() - 1);
    }

    @Override
    public Promise<byte[]> fetch(int position) {
        return Promise.of(Objects.requireNonNull(arrays.get(position)));
    }

    @Override
    public Promise<List<Mark>> read() {
        return Promise.of(marks);
    }
}
