package dev.vatline.node.metadata;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.platform.wire.Alias;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.Replaced;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The backup that a cluster is founded from, and the kernels that it must therefore have. Its text, such as {@code
 * 5f3a09c2d1e84b67-0c41d7e29ab35f68 6 eu*3 us*3 eu*1}, is the setting {@code cluster.restored}.
 *
 * @param attempt tells restores of one backup apart. Clusters that earlier releases restored have {@link #NO_ATTEMPT}.
 * @param isIdDrawn whether {@code init} draws part of the {@link ClusterId}, so that a line which is used twice founds two
 *     clusters. Its text then has a plus before the attempt.
 * @param regions of each kernel, by its number. An abandoned one has {@code @} and its heir's number instead, and an
 *     alias has {@code >} and its heir's number, or {@code >>} if frames were stranded in it.
 */
public record Origin(long backup, long attempt, boolean isIdDrawn, int directoryKernels, List<String> regions) {
    public static final long NO_ATTEMPT = 0;

    private static final Pattern NUMBERS = Pattern.compile("(\\p{XDigit}{16})(?:([-+])(\\p{XDigit}{16}))?");
    private static final Pattern RUN = Pattern.compile("([^*]+)\\*([1-9][0-9]{0,4})");

    private static final Pattern HEIR = Pattern.compile("(@|>>?)(0|[1-9][0-9]{0,4})");

    /** Before version 7 a node may go back to release 0.6.0, which takes the whole id from the line. */
    public static Origin of(long backup, ClusterMap map, int clusterVersion) {
        List<String> regions = new ArrayList<>(
                map.kernels().stream().map(ClusterMap.ReplicaSet::region).toList());
        map.heirs().forEach(heir -> regions.set(heir.abandoned(), "@" + heir.kernel()));
        map.aliases()
                .forEach(alias -> regions.set(
                        alias.kernel(), (alias.hasStranded() ? ">>" : ">") + map.successorOf(alias.kernel())));
        return new Origin(
                backup, NO_ATTEMPT, clusterVersion >= Versions.V7, map.directoryKernels(), List.copyOf(regions));
    }

    public Origin inAttempt(long number) {
        return new Origin(backup, number, isIdDrawn, directoryKernels, regions);
    }

    /** An attempt that no other restore has. */
    public Origin inNewAttempt(RandomGenerator random) {
        return inAttempt(random.nextLong() | 1);
    }

    static boolean isGone(String region) {
        return HEIR.matcher(region).matches();
    }

    List<ClusterMap.Heir> heirs() {
        return IntStream.range(0, regions.size())
                .filter(kernel -> isGone(kernel, "@"))
                .mapToObj(kernel -> new ClusterMap.Heir(kernel, heirOf(kernel), true))
                .toList();
    }

    SortedMap<Integer, Replaced> aliases() {
        SortedMap<Integer, Replaced> aliases = new TreeMap<>();
        IntStream.range(0, regions.size())
                .filter(kernel -> isGone(kernel, ">"))
                .forEach(kernel -> aliases.put(kernel, new Alias(kernel, heirOf(kernel), false, isGone(kernel, ">>"))));
        return aliases;
    }

    private boolean isGone(int kernel, String mark) {
        return isGone(regions.get(kernel)) && regions.get(kernel).startsWith(mark);
    }

    private int heirOf(int kernel) {
        return Integer.parseInt(regions.get(kernel).replaceAll("[@>]", ""));
    }

    /** Null if the text is not one that {@link #text} gives. */
    public static @Nullable Origin parse(String text) {
        String[] words = text.strip().split("\\s+", -1);
        Matcher numbers = NUMBERS.matcher(words[0]);
        if (words.length < 3 || !numbers.matches() || !words[1].matches("[1-9][0-9]{0,4}")) {
            return null;
        }
        List<String> regions = new ArrayList<>();
        for (int i = 2; i < words.length; i++) {
            Matcher run = RUN.matcher(words[i]);
            if (!run.matches() || regions.size() + Integer.parseInt(run.group(2)) > Names.MAX_KERNELS) {
                return null;
            }
            regions.addAll(Collections.nCopies(Integer.parseInt(run.group(2)), run.group(1)));
        }
        int directoryKernels = Integer.parseInt(words[1]);
        Origin origin = new Origin(
                HexFormat.fromHexDigitsToLong(numbers.group(1)),
                numbers.group(3) == null ? NO_ATTEMPT : HexFormat.fromHexDigitsToLong(numbers.group(3)),
                "+".equals(numbers.group(2)),
                directoryKernels,
                List.copyOf(regions));
        boolean fits = directoryKernels <= regions.size()
                && origin.heirs().stream().allMatch(heir -> heir.kernel() < regions.size())
                && origin.aliases().values().stream()
                        .allMatch(alias -> alias.heir() < regions.size() && !isGone(regions.get(alias.heir())));
        return fits ? origin : null;
    }

    public String text() {
        StringBuilder text = new StringBuilder("%016x".formatted(backup));
        text.append(attempt == NO_ATTEMPT ? "" : "%c%016x".formatted(isIdDrawn ? '+' : '-', attempt))
                .append(' ')
                .append(directoryKernels);
        int start = 0;
        for (int end = 1; end <= regions.size(); end++) {
            if (end == regions.size() || !regions.get(end).equals(regions.get(start))) {
                text.append(' ').append(regions.get(start)).append('*').append(end - start);
                start = end;
            }
        }
        return text.toString();
    }

    /** The line for a configuration file. */
    public String setting() {
        return "restored = \"" + text() + "\"";
    }
}
