package dev.vatline.bench.chaos.fault;

import dev.vatline.cluster.Folders;
import dev.vatline.log.file.LogFiles;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Spoils one file of a stopped node, as a failing disk does: a flipped bit, a block of rubbish or zeros, a lost tail. */
final class Damage {
    private static final Logger LOG = LoggerFactory.getLogger(Damage.class);
    private static final int BLOCK_BYTES = 4096;
    private static final Pattern LOG_FILE = Pattern.compile("/replica-([0-9]+)/([^/]+)$");

    /** Which files to choose from. If there are none yet, any file will do. */
    enum Target {
        LOG("/log-"),
        CHECKPOINT("/checkpoint-"),
        ANY("");

        private final String inPath;

        Target(String inPath) {
            this.inPath = inPath;
        }
    }

    private Damage() {}

    static void inflict(Path dataFolder, Target target, RandomGenerator random) {
        try {
            List<Path> all = Folders.walk(dataFolder).stream()
                    .filter(path -> Files.isRegularFile(path) && liveBytes(path, target) > 0)
                    .toList();
            List<Path> wanted = all.stream()
                    .filter(path -> dataFolder.relativize(path).toString().contains(target.inPath))
                    .toList();
            List<Path> files = wanted.isEmpty() ? all : wanted;
            Path file = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.readAllBytes(file);
            int offset = random.nextInt(usedBytes(bytes, liveBytes(file, target)));
            int blockEnd = Math.min(bytes.length, offset + BLOCK_BYTES);
            String how = switch (random.nextInt(4)) {
                case 0 -> {
                    bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                    yield "Flipped a bit";
                }
                case 1 -> {
                    byte[] rubbish = new byte[blockEnd - offset];
                    random.nextBytes(rubbish);
                    System.arraycopy(rubbish, 0, bytes, offset, rubbish.length);
                    yield "Wrote rubbish";
                }
                case 2 -> {
                    Arrays.fill(bytes, offset, blockEnd, (byte) 0);
                    yield "Wrote zeros";
                }
                default -> {
                    bytes = Arrays.copyOf(bytes, offset);
                    yield "Cut the file off";
                }
            };
            Files.write(file, bytes);
            LOG.info("{} at byte {} of {}", how, offset, dataFolder.relativize(file));
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot damage a file in " + dataFolder + ": " + failure, failure);
        }
    }

    /**
     * A log's files are kept and used again, so only its newest frames are sure to be read. An older segment may be read
     * too, and damage to any file reaches those.
     */
    private static int liveBytes(Path file, Target target) {
        Matcher log = LOG_FILE.matcher(file.toString());
        if (target != Target.LOG || !log.find()) {
            return (int) file.toFile().length();
        }
        return LogFiles.liveTail(RealDisk.at(file.resolveSibling("")), Integer.parseInt(log.group(1)))
                .getOrDefault(log.group(2), 0L)
                .intValue();
    }

    /** Nor would zeros that are written over zeros. */
    private static int usedBytes(byte[] bytes, int liveBytes) {
        int used = liveBytes;
        while (used > 1 && bytes[used - 1] == 0) {
            used--;
        }
        return used;
    }
}
