package dev.vatline.cli.docs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Markdown page of this repository. */
public record Page(Path file) {
    /** Tests run in the module's folder. */
    static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();

    private static final Pattern BLOCK =
            Pattern.compile("^ *```(\\w*)\\R(.*?)^ *```$", Pattern.MULTILINE | Pattern.DOTALL);

    /** One fenced block. */
    record Block(String language, String text) {}

    /** The README and every page of docs, in all its folders. */
    public static List<Page> manual() throws IOException {
        try (Stream<Path> docs = Files.walk(REPOSITORY.resolve("docs"))) {
            return Stream.concat(Stream.of(REPOSITORY.resolve("README.md")), docs.sorted())
                    .filter(file -> file.toString().endsWith(".md"))
                    .map(Page::new)
                    .toList();
        }
    }

    List<Block> blocks() throws IOException {
        return BLOCK.matcher(Files.readString(file))
                .results()
                .map(found -> new Block(found.group(1), found.group(2)))
                .toList();
    }
}
