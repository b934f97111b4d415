package dev.vatline.simulator.saved;

import dev.vatline.api.Promise;
import java.time.Instant;

interface DepotSteps {
    void send(int parcel, int parcels);

    void arrived(Promise<Integer> receipt);

    void open(Instant time);

    void note(String text);
}
