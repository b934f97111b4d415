<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.vatline</groupId>
    <artifactId>vatline</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vatline-log</artifactId>
  <description>One replicated log and one store for each kernel.</description>

  <dependencies>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-platform</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- Mutation testing of the Raft core: mvn -Dquick -Pmutation -pl server/log -am test-compile. -->
    <!-- It shows what the tests would miss: they caught 466 of 492 mutants, in a minute. Off, since its report needs
         a reader. Turn it on after changing Raft. See journal/measurements/mutation-testing.md. -->
    <profile>
      <id>mutation</id>
      <build>
        <plugins>
          <plugin>
            <groupId>org.pitest</groupId>
            <artifactId>pitest-maven</artifactId>
            <configuration>
              <targetClasses>dev.vatline.log.raft.*</targetClasses>
              <targetTests>dev.vatline.log.raft.*</targetTests>
              <jvmArgs>
                <arg>-Xmx1g</arg>
                <arg>-XX:ActiveProcessorCount=2</arg>
              </jvmArgs>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
