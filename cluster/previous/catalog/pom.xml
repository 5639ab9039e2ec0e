<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutcheck</groupId>
    <artifactId>cutcheck-cluster</artifactId>
    <relativePath>../../pom.xml</relativePath>
    <version>2.1</version>
  </parent>
  <artifactId>cutcheck-previous-catalog</artifactId>
  <description>The records of runs, checks, suites and batches, and transactions on them.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-common</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
