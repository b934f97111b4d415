package dev.vatline.cli.diagnosis;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;

final class Hoarder extends Durable<HoardSteps> implements Hoard, HoardSteps {
    private final Table<Long, Deferred<Hoard>> promises = table();
    private Hoard kept;
    private String label = "";

    @Override
    public Promise<Void> hoard(int count) {
        for (int i = 0; i < count; i++) {
            dam();
        }
        return Promise.done();
    }

    @Override
    public Hoard dam() {
        Deferred<Hoard> dam = newPromise();
        promises.put(uniqueId(), dam);
        return dam.promise().as(Hoard.class);
    }

    @Override
    public Promise<Long> ask(Hoard other) {
        Promise<Long> result = other.dam().ping();
        return after(result).answer(result);
    }

    @Override
    public Promise<Long> ping() {
        return Promise.of(kept == null ? 0L : 1L);
    }

    @Override
    public Promise<String> label(String text) {
        label += text;
        return Promise.of(label);
    }

    @Override
    public void tangle(Hoard other) {
        Hoarder mine = new Hoarder();
        mine.kept = other.hold(mine);
    }

    @Override
    public Hoard hold(Hoard other) {
        Hoarder mine = new Hoarder();
        mine.kept = other;
        return mine;
    }

    @Override
    public void keep(Hoard other) {
        kept = other;
    }

    @Override
    public Promise<Long> answer(Promise<Long> result) {
        return result;
    }
}
