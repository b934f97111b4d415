<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.vatline</groupId>
    <artifactId>vatline</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>vatline-examples</artifactId>
  <description>Vat programs that show the programming model.</description>

  <dependencies>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.vatline</groupId>
      <artifactId>vatline-simulator</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.xerial</groupId>
      <artifactId>sqlite-jdbc</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
