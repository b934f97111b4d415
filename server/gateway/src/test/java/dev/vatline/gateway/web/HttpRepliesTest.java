package dev.vatline.gateway.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HttpRepliesTest {
    @ParameterizedTest
    @EnumSource(names = {"ANYONE", "BALANCER"})
    void aProbeWithOptionsIsAnsweredAsAGet(Access access) {
        var probe = new WebRoutes.Route(HttpMethod.GET, "/probe", access, 0, false, _ -> new CompletableFuture<>());

        assertThat(HttpReplies.choose(List.of(probe), HttpMethod.OPTIONS)).isSameAs(probe);
    }
}
