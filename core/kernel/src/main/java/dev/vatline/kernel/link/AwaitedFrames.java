package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Some of this kernel's frames, which something waits for. Others that are stuck at the same gates do not hold it up. */
public final class AwaitedFrames {
    /** For any more, it waits until all that their links had sent before them has passed too. */
    private static final int MOST_FRAMES = 4096;

    private record Sent(int receiver, long target, long sequence) {}

    private final List<Sent> frames = new ArrayList<>();

    /** By receiver: the sequence number up to which every frame must pass. */
    private final Map<Integer, Long> wholeLinks = new TreeMap<>();

    /** Adds a frame, unless it is known to have passed. Zero is no frame. */
    public void add(Links links, int receiver, long target, long sequence) {
        if (sequence == 0 || links.hasPassed(receiver, target, sequence)) {
            return;
        }
        links.hurry(receiver);
        if (frames.size() < MOST_FRAMES) {
            frames.add(new Sent(receiver, target, sequence));
        } else {
            wholeLinks.merge(receiver, sequence, Math::max);
        }
    }

    public boolean havePassed(Links links) {
        return frames.stream().allMatch(frame -> links.hasPassed(frame.receiver, frame.target, frame.sequence))
                && wholeLinks.entrySet().stream().allMatch(link -> links.passed(link.getKey()) >= link.getValue());
    }

    /** One list of positions, each with its receiver in place of the sender. A single frame's comes after no name and its target. */
    public void write(Encoder out) {
        LongStream.Builder names = LongStream.builder();
        wholeLinks.forEach((receiver, sequence) -> names.add(Position.of(receiver, sequence)));
        frames.forEach(
                frame -> names.add(Names.NONE).add(frame.target).add(Position.of(frame.receiver, frame.sequence)));
        out.names(names.build().toArray());
    }

    public static AwaitedFrames read(Decoder in) {
        AwaitedFrames awaited = new AwaitedFrames();
        long[] names = in.names();
        int index = 0;
        while (index < names.length) {
            long first = names[index++];
            if (first == Names.NONE) {
                long target = names[index++];
                long position = names[index++];
                awaited.frames.add(new Sent(Position.sender(position), target, Position.sequence(position)));
            } else {
                awaited.wholeLinks.put(Position.sender(first), Position.sequence(first));
            }
        }
        return awaited;
    }
}
