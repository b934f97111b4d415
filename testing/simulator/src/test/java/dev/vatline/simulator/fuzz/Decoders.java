package dev.vatline.simulator.fuzz;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Packets;
import dev.vatline.log.store.Batch;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.runtime.Grant;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Decoders that may throw nothing but a {@link MalformedException}. An input's first byte chooses one. */
record Decoders(List<Consumer<byte[]>> decoders) implements Target {
    static Decoders envelopes() {
        return new Decoders(List.of(
                PeerMessage::decode,
                ToNode::decode,
                FromNode::decode,
                ToClient::decode,
                AdminRequest::decode,
                AdminReply::decode,
                ClusterMetadata::decode,
                Grant::decode));
    }

    static Decoders logRecords() {
        return new Decoders(List.of(
                Packets::decode,
                bytes -> Batch.read(List.of(bytes)),
                bytes -> Decoder.whole(bytes, in -> LogEntry.decode(1, in))));
    }

    /** The recorded packets that each decoder takes. */
    @Override
    public List<byte[]> seeds() {
        List<byte[]> packets = new Recording(true).packets();
        List<byte[]> seeds = new ArrayList<>();
        for (int choice = 0; choice < decoders.size(); choice++) {
            for (byte[] packet : packets) {
                byte[] input =
                        new Encoder().tag(choice).raw(packet, 0, packet.length).finish();
                if (run(input)) {
                    seeds.add(input);
                }
            }
        }
        return seeds;
    }

    @Override
    public boolean run(byte[] input) {
        if (input.length == 0) {
            return false;
        }
        try {
            decoders.get((input[0] & 0xFF) % decoders.size()).accept(Arrays.copyOfRange(input, 1, input.length));
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }
}
