package dev.vatline.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every link in the release archive's pages leads to a file of that archive, and to one of its headings if it names one. */
class ArchiveLinksIT {
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#\\s]*)(?:#([^)]*))?\\)");
    private static final Pattern CODE = Pattern.compile("(?s)```.*?```");

    @Test
    void noLinkIsBroken(@TempDir Path home) throws Exception {
        Process tar = new ProcessBuilder(
                        "tar",
                        "xzf",
                        System.getProperty("vatline.archive"),
                        "--strip-components=1",
                        "--exclude=*/lib/*")
                .directory(home.toFile())
                .start();
        assertThat(tar.waitFor()).isZero();

        List<String> broken = new ArrayList<>();
        int links = 0;
        for (Path page : pages(home)) {
            for (MatchResult link : LINK.matcher(prose(page)).results().toList()) {
                links++;
                Path target = link.group(1).isEmpty()
                        ? page
                        : page.resolveSibling(link.group(1)).normalize();
                boolean isThere = target.startsWith(home) && Files.exists(target);
                if (!isThere || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
                    broken.add(home.relativize(page) + ": " + link.group().substring(1));
                }
            }
        }

        assertThat(links).isGreaterThan(100);
        assertThat(broken).isEmpty();
    }

    private static List<Path> pages(Path home) throws IOException {
        try (Stream<Path> files = Files.walk(home)) {
            return files.filter(file -> file.toString().endsWith(".md")).toList();
        }
    }

    private static String prose(Path page) throws IOException {
        return CODE.matcher(Files.readString(page)).replaceAll("");
    }

    private static List<String> anchors(Path page) throws IOException {
        return prose(page)
                .lines()
                .filter(line -> line.matches("#+ .*"))
                .map(line -> line.replaceAll("^#+ |[^\\p{L}\\p{N} _-]", "")
                        .replace(' ', '-')
                        .toLowerCase(Locale.ROOT))
                .toList();
    }
}
