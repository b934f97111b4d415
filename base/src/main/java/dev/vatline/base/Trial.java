package dev.vatline.base;

/** Switches for a trial, as letters in the file that the property trial names. */
public final class Trial {
    private static volatile String letters = "";

    static {
        String file = System.getProperty("trial");
        if (file != null) {
            Thread.ofPlatform().name("trial").daemon().start(() -> {
                while (true) {
                    try {
                        Thread.sleep(200);
                        String read = java.nio.file.Files.readString(java.nio.file.Path.of(file));
                        letters = read.isBlank() ? letters : read;
                    } catch (Exception e) {
                        // Not there yet.
                    }
                }
            });
        }
    }

    private Trial() {}

    public static boolean on(char letter) {
        return letters.indexOf(letter) >= 0;
    }
}
