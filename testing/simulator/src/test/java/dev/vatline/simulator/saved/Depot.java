package dev.vatline.simulator.saved;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

final class Depot extends Durable<DepotSteps> implements Courier, DepotSteps {
    private static final int MOST_PARCELS = 1000;

    private final Table<Integer, Integer> carried = table();
    private final Table<String, Courier> contacts = table();
    private List<Integer> receipts = new ArrayList<>();
    private List<String> notes = new ArrayList<>();
    private List<String> labels;
    private List<String> sameLabels;
    private int count;

    Depot() {
        labels = new ArrayList<>(List.of("fragile"));
        sameLabels = labels;
    }

    @Override
    public Promise<Void> handTo(Courier next) {
        contacts.put("next", next);
        return Promise.done();
    }

    @Override
    public void dispatch(int parcels) {
        contacts.put("self", this);
        send(0, parcels);
    }

    @Override
    public void send(int parcel, int parcels) {
        if (parcel < parcels) {
            Promise<Integer> receipt = carry(parcel);
            after(receipt).arrived(receipt);
            after(Duration.ofMillis(10)).send(parcel + 1, parcels);
        }
    }

    @Override
    public void arrived(Promise<Integer> receipt) {
        receipts.add(receipt.get());
    }

    @Override
    public Promise<Integer> carry(int parcel) {
        carried.put(count++, parcel);
        Courier next = contacts.get("next");
        return next == null ? Promise.of(parcel) : next.carry(parcel);
    }

    @Override
    public void openAt(Instant time) {
        later().open(time);
    }

    @Override
    public void open(Instant time) {
        if (now().isBefore(time)) {
            throw new NullPointerException("closed");
        }
        note("opened");
    }

    @Override
    public void remindAt(Instant time) {
        at(time).note("reminded");
    }

    @Override
    public void note(String text) {
        notes.add(text);
    }

    @Override
    public Promise<List<Integer>> carried() {
        return Promise.of(carried.read(carried.all(), MOST_PARCELS).rows().stream()
                .map(Table.Row::value)
                .toList());
    }

    @Override
    public Promise<List<Integer>> receipts() {
        return Promise.of(receipts);
    }

    @Override
    public Promise<List<String>> notes() {
        return Promise.of(notes);
    }

    @Override
    public Promise<List<List<String>>> labels() {
        return Promise.of(List.of(List.copyOf(labels), List.copyOf(sameLabels)));
    }
}
