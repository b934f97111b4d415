package dev.vatline.cluster;

import dev.vatline.node.NodeMain;
import java.io.IOException;
import java.io.OutputStream;

/** A node that ends when the process that started it does, however that ends: its standard input closes then. */
public final class TiedNode {
    private TiedNode() {}

    public static void main(String[] arguments) throws Exception {
        Thread.ofPlatform().name("owner-watch").daemon().start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException closed) {
                // The owner has gone either way.
            }
            Runtime.getRuntime().halt(1);
        });
        NodeMain.main(arguments);
    }
}
