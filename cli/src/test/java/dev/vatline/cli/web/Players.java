package dev.vatline.cli.web;

import dev.vatline.api.Blueprint;
import dev.vatline.cli.TestPrograms;
import dev.vatline.client.Client;

/** Puts the vats that the JavaScript tests call on real nodes. */
final class Players {
    private Players() {}

    /** Creates play-0, play-1 and so on, one on each kernel, each with the next as its neighbour. */
    static void createRing(Client client, int kernels) {
        for (int kernel = 0; kernel < kernels; kernel++) {
            Blueprint player = TestPrograms.trusted(client, Player.class, "play-" + (kernel + 1) % kernels);
            client.await(client.create("play-" + kernel, Playground.class, player.onKernel(kernel)));
        }
    }
}
