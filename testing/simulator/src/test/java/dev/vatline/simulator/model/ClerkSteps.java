package dev.vatline.simulator.model;

import dev.vatline.api.Cursor;
import dev.vatline.api.Promise;
import java.util.List;

interface ClerkSteps {
    Promise<List<String>> gather(List<Promise<String>> answers);

    Promise<String> choose(Promise<String> one, Promise<String> another);

    Promise<String> look(Promise<String> answer);

    void noteLate(Promise<String> answer);

    void ring(String topic);

    Promise<Long> add(Cursor rest, long total);
}
