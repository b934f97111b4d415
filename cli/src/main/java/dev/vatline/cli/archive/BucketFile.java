package dev.vatline.cli.archive;

import dev.vatline.platform.Io;
import dev.vatline.platform.PrivateFiles;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.tomlj.Toml;
import org.tomlj.TomlParseResult;

/**
 * The file that says where an archive's bucket is.
 *
 * @param prefix empty, or ends with a slash
 * @param hasPathStyle whether the bucket's name goes in the path, and not in the host's name
 */
record BucketFile(
        URI endpoint,
        String region,
        String bucket,
        String prefix,
        String accessKey,
        String secretKey,
        boolean hasPathStyle) {
    private static final List<String> KEYS =
            List.of("endpoint", "region", "bucket", "prefix", "access_key", "secret_key", "path_style");

    static BucketFile read(Path file) {
        TomlParseResult toml = Io.call(file, "read", () -> Toml.parse(file));
        PrivateFiles.requirePrivate(file);
        if (toml.hasErrors()) {
            throw new IllegalArgumentException(
                    file + " is not TOML, at " + toml.errors().getFirst().position());
        }
        for (String key : toml.keySet()) {
            if (!KEYS.contains(key)) {
                throw new IllegalArgumentException(
                        file + " has " + key + ", which is none of " + String.join(", ", KEYS));
            }
        }
        if (toml.contains("path_style") && !toml.isBoolean("path_style")) {
            throw new IllegalArgumentException(file + " needs true or false for path_style");
        }
        String prefix = toml.contains("prefix") ? text(file, toml, "prefix") : "";
        String endpoint = text(file, toml, "endpoint");
        if (!endpoint.matches("https?://[\\w.:\\[\\]-]+/?")) {
            throw new IllegalArgumentException(file + " needs an endpoint such as \"https://s3.example\"");
        }
        return new BucketFile(
                URI.create(endpoint),
                text(file, toml, "region"),
                text(file, toml, "bucket"),
                prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/",
                text(file, toml, "access_key"),
                text(file, toml, "secret_key"),
                toml.getBoolean("path_style", () -> true));
    }

    private static String text(Path file, TomlParseResult toml, String key) {
        if (toml.get(key) instanceof String text && (!text.isBlank() || key.equals("prefix"))) {
            return text;
        }
        throw new IllegalArgumentException(file + " needs a text for " + key);
    }

    /** It leaves out the credentials. */
    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }
}
