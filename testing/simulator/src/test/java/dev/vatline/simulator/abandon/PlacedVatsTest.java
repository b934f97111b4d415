package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.values.directory.Move;
import org.junit.jupiter.api.Test;

/** A vat that was placed in kernel 0 outlives kernel 2. */
class PlacedVatsTest {
    private final Site site = Site.small();

    @Test
    void aPlacedVatStillMovesOnlyByForce() {
        assertThat(failureOfMoving(site.nameInShard(1))).isEqualTo("VatIsPlaced");
    }

    @Test
    void aPlacedVatWhoseShardWasLostMovesOnlyByForce() {
        assertThat(failureOfMoving(site.nameInShard(2))).isEqualTo("VatIsPlaced");
        assertThat(site.failureOf(site.startMove(site.nameInShard(2), 1))).isEmpty();
    }

    private String failureOfMoving(String name) {
        site.book(name, 0);
        site.abandonTheSouth();
        return site.failureOf(site.client.frontDesk().move(Move.to(name, 1, Move.Authority.OPERATOR)));
    }
}
